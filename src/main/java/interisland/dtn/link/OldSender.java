package interisland.dtn.link;

import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.routing.Topology;
import interisland.federation.plan.Route;
import interisland.federation.plan.Routes;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Finds out whether a neighbour reads {@link Frame.NoRoom}. Version 0.7 does not, and goes round
 * only a silent party. So a relay that is short of room <em>shuns</em> such a neighbour: it takes
 * nothing and answers nothing. The link loop owns it.
 */
final class OldSender {
  /** How much later another way may deliver, and still be worth it. */
  private static final long DETOUR_MS = 60_000;

  private static final long ASK_MS = 1000;

  /** A neighbour that has left so many questions unanswered, for two round trips, is old. */
  private static final int ASKS = 3;

  /** The other way may have failed, so shunning ends after this long, or so many round trips. */
  private static final long SHUN_MS = 300_000;

  private static final int SHUN_ROUND_TRIPS = 20;

  private int asks;
  private long firstAskedAt;
  private long askedAt;
  private boolean shunned;
  private long shunnedAt;

  /** A packet was refused. Returns whether the neighbour is to be asked now. */
  boolean refused(long now, long roundTripMs, BooleanSupplier hasOtherWays) {
    if (asks > 0 && Math.abs(now - askedAt) < ASK_MS) {
      return false;
    }
    if (!shunned && asks >= ASKS && now - firstAskedAt > 2 * roundTripMs) {
      shunned = hasOtherWays.getAsBoolean();
      shunnedAt = now;
    }
    firstAskedAt = asks++ == 0 ? now : firstAskedAt;
    askedAt = now;
    return true;
  }

  /** The neighbour has answered. */
  void forgive() {
    asks = 0;
    shunned = false;
  }

  boolean isShunned(long now, long roundTripMs) {
    if (shunned && Math.abs(now - shunnedAt) > Math.max(SHUN_MS, SHUN_ROUND_TRIPS * roundTripMs)) {
      forgive();
    }
    return shunned;
  }

  /** Whether the plan takes the neighbour to every island nearly as soon without this party. */
  static boolean hasOtherWays(Topology topology, String neighbour, long now) {
    Routes routes = topology.routes();
    return topology.federation().islands().stream()
        .filter(island -> !island.equals(neighbour))
        .allMatch(
            island ->
                !island.equals(topology.self())
                    && routes.route(neighbour, island, now).stream()
                        .map(Route::arrivalMs)
                        .allMatch(
                            best ->
                                routes
                                    .route(neighbour, island, now, 0, Set.of(topology.self()))
                                    .filter(other -> other.arrivalMs() <= best + DETOUR_MS)
                                    .isPresent()));
  }
}
