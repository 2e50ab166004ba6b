package interisland.replication.feed;

import interisland.federation.plan.Routes;
import java.util.Set;

/**
 * Decides when to take a feed from its origin because the hub on the way is silent. It goes by the
 * hub's own acknowledgements and not by the feed, which is just as quiet when the origin is out of
 * reach.
 */
final class Bypass {
  /** Beyond the planned round trip: time for a restart, or for the links to find another relay. */
  private static final long PATIENCE_MS = 6 * 3_600_000;

  private Bypass() {}

  /** Depends only on replicated state and the time, and holds until the hub is heard again. */
  static boolean isNeeded(Context context, String origin, String hub, long now) {
    long since = context.post().unansweredSince(hub).orElse(now);
    if (hub.equals(origin) || now - since < PATIENCE_MS) {
      return false;
    }
    Routes routes = context.directory().routes();
    return context.post().roundTrip(hub, since).stream().anyMatch(back -> now - back >= PATIENCE_MS)
        && routes.route(origin, context.island(), since, 0, Set.of(hub)).isPresent()
        && routes.route(context.island(), origin, since, 0, Set.of(hub)).isPresent();
  }
}
