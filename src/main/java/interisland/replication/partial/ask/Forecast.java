package interisland.replication.partial.ask;

import interisland.federation.plan.Hop;
import interisland.federation.plan.Plan;
import interisland.federation.plan.Route;
import interisland.federation.plan.Routes;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * When a queue of names will have been answered, if it flows through each link at the plan's rate.
 * Any thread may call.
 */
final class Forecast {
  /** What frames, seals, repair and acknowledgements add to a message's bytes on a link. */
  private static final double OVERHEAD = 1.4;

  /**
   * The names that are queued ahead of a given one.
   *
   * @param since the mission time before which none of them was requested
   */
  record Queue(long names, long since, double requestBytes, double replyBytes) {
    /** A queue like this one, of another length. */
    Queue of(long length) {
      return new Queue(length, since, requestBytes, replyBytes);
    }
  }

  private Forecast() {}

  /** When the reply to a name that is requested at this time, behind this queue, will be back. */
  static OptionalLong back(
      Routes routes, String self, String origin, Queue queue, long requestedAt, long now) {
    Route out = routes.route(self, origin, requestedAt).orElse(null);
    Route back = out == null ? null : routes.route(origin, self, out.arrivalMs()).orElse(null);
    if (out == null || back == null) {
      return OptionalLong.empty();
    }
    // What is still unanswered was not yet through the narrowest link a light time ago.
    long backMs = lightMs(back);
    long outFrom = Math.min(requestedAt, Math.max(queue.since, now - lightMs(out) - backMs));
    long backFrom =
        Math.max(now - backMs, routes.arrival(self, origin, queue.since).orElse(out.arrivalMs()));
    Plan plan = routes.plan();
    // A message is read only once it is whole, so a name also waits for those that share its own.
    long names = queue.names + Math.min(queue.names, Origin.NAMES_PER_MESSAGE);
    return flow(plan, out.hops(), outFrom, requestedAt, names * queue.requestBytes)
        .flatMap(there -> flow(plan, back.hops(), backFrom, there, names * queue.replyBytes))
        .map(OptionalLong::of)
        .orElseGet(OptionalLong::empty);
  }

  private static long lightMs(Route route) {
    return route.hops().stream().mapToLong(hop -> hop.arrivalMs() - hop.departureMs()).sum();
  }

  /** When the last byte arrives, given when the first and the last are ready to leave. */
  private static Optional<Long> flow(
      Plan plan, List<Hop> hops, long first, long last, double bytes) {
    if (hops.isEmpty()) {
      return Optional.of(last);
    }
    Hop hop = hops.getFirst();
    Optional<Hop> head = plan.carry(hop.from(), hop.to(), first, 0);
    Optional<Hop> body = plan.carry(hop.from(), hop.to(), first, (long) (bytes * OVERHEAD));
    Optional<Hop> tail = plan.carry(hop.from(), hop.to(), last, 0);
    if (head.isEmpty() || body.isEmpty() || tail.isEmpty()) {
      return Optional.empty();
    }
    long end = Math.max(body.get().arrivalMs(), tail.get().arrivalMs());
    return flow(plan, hops.subList(1, hops.size()), head.get().arrivalMs(), end, bytes);
  }
}
