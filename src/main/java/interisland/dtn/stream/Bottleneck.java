package interisland.dtn.stream;

import interisland.base.time.MissionClock;
import interisland.federation.plan.Hop;
import interisland.federation.plan.Plan;
import interisland.federation.plan.Route;
import interisland.federation.plan.Routes;
import java.util.OptionalLong;

/**
 * Tells, by the plan and the acknowledgements, whether messages are piling up at a custodian whose
 * onward link is narrower than ours. With no acknowledgements, it lets through what that link would
 * have carried.
 */
final class Bottleneck {
  /** Less than this is not worth a search. */
  private static final long FEW_BYTES = 16 << 10;

  private static final long MARGIN_MS = 4000;
  private static final long MARGIN_REAL_MS = 1000;

  private Bottleneck() {}

  static boolean isFull(
      Routes routes, String self, PeerStreams them, Transport.Channel channel, MissionClock clock) {
    long bytes = them.on(channel).unacknowledgedBytes();
    long now = clock.now();
    Route route = bytes < FEW_BYTES ? null : routes.route(self, them.island, now).orElse(null);
    if (route == null || route.hops().size() == 1) {
      return false;
    }
    OptionalLong back = routes.arrival(them.island, self, route.arrivalMs());
    if (back.isEmpty()) {
      return false;
    }
    // The last acknowledgement says nothing of what has crossed since about this time.
    long since = Math.min(now, them.heardAt == 0 ? now : them.heardAt) - (back.getAsLong() - now);
    Plan plan = routes.plan();
    long slack = Math.max(MARGIN_MS, clock.during(MARGIN_REAL_MS));
    Hop before = route.hops().getFirst();
    for (Hop hop : route.hops().subList(1, route.hops().size())) {
      // A custodian needs enough to last while the links before it are closed.
      slack += nextGapMs(plan, before);
      long inTime = hop.arrivalMs() + (hop.departureMs() - now) + slack;
      if (plan.carry(hop.from(), hop.to(), since, bytes)
          .filter(carried -> carried.arrivalMs() > inTime)
          .isPresent()) {
        return true;
      }
      before = hop;
    }
    return false;
  }

  private static long nextGapMs(Plan plan, Hop hop) {
    return plan.currentOrNext(hop.from(), hop.to(), hop.departureMs())
        .flatMap(
            window ->
                plan.currentOrNext(hop.from(), hop.to(), window.endMs())
                    .map(next -> Math.max(0, next.startMs() - window.endMs())))
        .orElse(0L);
  }
}
