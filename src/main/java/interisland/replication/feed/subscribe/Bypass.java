package interisland.replication.feed.subscribe;

import interisland.dtn.stream.Transport;
import interisland.federation.plan.Leg;
import interisland.federation.plan.Routes;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Context;
import java.util.HashSet;
import java.util.Optional;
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

  /** A message left at one time, and the plan had its acknowledgement back by another. */
  private record Wait(long since, long back) {
    long half() {
      return Math.clamp(
              ROUND_TRIPS_OF_PATIENCE * (back - since), LEAST_PATIENCE_MS, MOST_PATIENCE_MS)
          / 2;
    }

    long end() {
      return back + 2 * half();
    }
  }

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
        || (isDeaf(feed, hub, now, already) && hasWayRound(feed.origin, hub, now, already));
  }

  /**
   * Whether half of the wait for the hub is over, and that has yet to be noted. The other half
   * counts from the note, so that a step of the clocks or this island's own outage is not taken for
   * the hub's silence.
   */
  boolean isDoubtDue(Feed feed, String hub, long now) {
    return !hub.equals(feed.origin)
        && feed.session.isWith(hub)
        && waitFor(hub, now)
            .filter(wait -> now >= wait.end() - wait.half() && !isDoubted(feed, wait, now))
            .isPresent();
  }

  /** Whether the hub is long overdue with an acknowledgement. Any acknowledgement ends that. */
  private boolean isDeaf(Feed feed, String hub, long now, boolean already) {
    return waitFor(hub, now)
        .filter(wait -> now >= wait.end())
        .filter(
            wait ->
                already
                    || (isDoubted(feed, wait, now)
                        && now - feed.session.doubtedAt() >= wait.half()))
        .isPresent();
  }

  private static boolean isDoubted(Feed feed, Wait wait, long now) {
    return wait.since <= feed.session.doubtedAt() && feed.session.doubtedAt() <= now;
  }

  /** The wait for the hub's acknowledgement, once that has lasted long enough to matter. */
  private Optional<Wait> waitFor(String hub, long now) {
    long since =
        context.transport().unacknowledgedSince(hub, Transport.Channel.CONTROL).orElse(now);
    return now - since < LEAST_PATIENCE_MS / 2
        ? Optional.empty()
        : context.transport().roundTrip(hub, since).stream()
            .mapToObj(back -> new Wait(since, back))
            .findAny();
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
