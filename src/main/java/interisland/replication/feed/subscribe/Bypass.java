package interisland.replication.feed.subscribe;

import interisland.dtn.stream.Transport;
import interisland.federation.plan.Leg;
import interisland.federation.plan.Routes;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Context;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides when to take a feed from its origin and not from the hub on the way: while the plan keeps
 * the hub out of reach, or while the hub takes nothing in. It goes by the hub's own
 * acknowledgements and not by the feed, which is just as quiet when the origin is out of reach.
 */
public final class Bypass {
  /**
   * The least wait beyond the planned round trip: time for a restart, or for the links to find
   * another relay.
   */
  private static final long LEAST_PATIENCE_MS = 1_800_000;

  private static final long MOST_PATIENCE_MS = 6 * 3_600_000;
  private static final int ROUND_TRIPS_OF_PATIENCE = 2;

  private final Context context;
  private final HubGaps gaps;

  public Bypass(Context context) {
    this.context = context;
    gaps = new HubGaps(context.island());
  }

  /** Whether to bypass the hub. The answer depends only on replicated state and the time. */
  boolean isNeeded(Feed feed, String hub, long now) {
    if (hub.equals(feed.origin)) {
      return false;
    }
    boolean already = feed.session.isWith(feed.origin);
    return gaps.isAway(context.directory().routes(), feed.origin, hub, now, already)
        || (isDeaf(hub, now) && hasWayRound(feed.origin, hub, now, already));
  }

  /** Whether the hub is long overdue with an acknowledgement. Any acknowledgement ends that. */
  private boolean isDeaf(String hub, long now) {
    long since =
        context.transport().unacknowledgedSince(hub, Transport.Channel.CONTROL).orElse(now);
    return now - since >= LEAST_PATIENCE_MS
        && context.transport().roundTrip(hub, since).stream()
            .anyMatch(back -> now - back >= patience(back - since));
  }

  private static long patience(long roundTripMs) {
    return Math.clamp(ROUND_TRIPS_OF_PATIENCE * roundTripMs, LEAST_PATIENCE_MS, MOST_PATIENCE_MS);
  }

  /**
   * Whether the plan has a way to the origin and back that avoids the hub. An island whose own
   * links are all down stays with the hub, so that the cut costs it no new session.
   */
  public boolean hasWayRound(String origin, String hub, long now, boolean already) {
    Routes routes = context.directory().routes();
    String self = context.island();
    Set<Leg> barred = new HashSet<>();
    routes.plan().neighbours(hub).forEach(party -> barred.add(new Leg(party, hub)));
    if (!already) {
      context.transport().silent().forEach(neighbour -> barred.add(new Leg(self, neighbour)));
    }
    long hour = HubGaps.hourOf(now);
    return routes.routeWithout(origin, self, hour, barred).isPresent()
        && routes.routeWithout(self, origin, hour, barred).isPresent();
  }
}
