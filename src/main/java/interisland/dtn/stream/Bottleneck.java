package interisland.dtn.stream;

import interisland.base.time.MissionClock;
import interisland.federation.plan.Hop;
import interisland.federation.plan.Leg;
import interisland.federation.plan.Plan;
import interisland.federation.plan.Route;
import interisland.federation.plan.Routes;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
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

  /** {@code all} are the islands with messages under way, which may share a link with these. */
  static boolean isFull(
      Routes routes,
      String self,
      PeerStreams them,
      Collection<PeerStreams> all,
      Transport.Channel channel,
      MissionClock clock) {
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
    // Queues take turns, so no other delays this one by more than its own length.
    Map<Leg, Long> beside = new HashMap<>();
    for (PeerStreams other : all) {
      long theirs = Math.min(bytes, other.on(channel).unacknowledgedBytes());
      boolean moving =
          now - other.on(channel).stalledSince < 2 * (back.getAsLong() - now) + MARGIN_MS;
      if (theirs >= FEW_BYTES && moving && !other.island.equals(them.island)) {
        routes.route(self, other.island, now).stream()
            .flatMap(way -> way.legs().stream())
            .forEach(leg -> beside.merge(leg, theirs, Long::sum));
      }
    }
    Plan plan = routes.plan();
    long slack = Math.max(MARGIN_MS, clock.during(MARGIN_REAL_MS));
    Hop before = route.hops().getFirst();
    for (Hop hop : route.hops().subList(1, route.hops().size())) {
      // A custodian needs enough to last while the links before it are closed.
      slack += nextGapMs(plan, before);
      long inTime = hop.arrivalMs() + (hop.departureMs() - now) + slack;
      long queued = bytes + beside.getOrDefault(new Leg(hop.from(), hop.to()), 0L);
      if (plan.carry(hop.from(), hop.to(), since, queued)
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
