package interisland.dtn.link.routing;

import interisland.dtn.link.frame.Sizes;
import interisland.federation.plan.Hop;
import interisland.federation.plan.Plan;
import interisland.federation.plan.Window;
import java.util.List;

/**
 * Finds the part of a contact with an agent in which sending gains time. That is while the way on
 * is open or about to open, and just before the contact ends. At other times a bundle would only
 * wait in the agent's store, and it waits better here, where a later one can pass or replace it.
 */
final class AgentWindows {
  /** Bundles reach an agent this long before it can pass them on. */
  private static final long LEAD_MS = 10_000;

  private static final long LEAST_LAST_CALL_MS = 60_000;

  private AgentWindows() {}

  /**
   * @param hops from this party to the next custodian, through one agent or more
   */
  static Window worthUsing(Plan plan, List<Hop> hops) {
    Window onward = contact(plan, hops.getLast());
    for (Hop hop : hops.subList(0, hops.size() - 1).reversed()) {
      onward = feeding(onward, hop, plan);
    }
    return onward;
  }

  /** From this time on, a contact stocks its agent for the gap that follows, if one does. */
  static long lastCallMs(Plan plan, Window contact) {
    if (plan.current(contact.from(), contact.to(), contact.endMs()).isPresent()) {
      return contact.endMs() - 1;
    }
    long fillingMs = contact.sendingMs((long) AgentQueue.MAX_HELD * Sizes.MAX_PACKET_BYTES);
    return contact.endMs() - Math.max(LEAST_LAST_CALL_MS, 2 * fillingMs);
  }

  private static Window feeding(Window onward, Hop hop, Plan plan) {
    Window contact = contact(plan, hop);
    long lastCall = lastCallMs(plan, contact);
    long justInTime = onward.startMs() - contact.delayAt(onward.startMs()) - LEAD_MS;
    long tooLate = onward.endMs() - contact.delayAt(onward.endMs());
    long start = Math.max(contact.startMs(), Math.min(justInTime, lastCall));
    long end =
        tooLate >= lastCall || justInTime >= lastCall
            ? contact.endMs()
            : Math.max(tooLate, Math.max(start, hop.departureMs()) + 1);
    return new Window(
        hop.from(),
        hop.to(),
        start,
        end,
        contact.bitsPerSecond(),
        contact.delayAt(start),
        contact.delayAt(end),
        contact.maxBytesPerDay(),
        contact.channel());
  }

  private static Window contact(Plan plan, Hop hop) {
    return plan.currentOrNext(hop.from(), hop.to(), hop.departureMs()).orElseThrow();
  }
}
