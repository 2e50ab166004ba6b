package interisland.dtn.link;

import interisland.dtn.bundle.Bundle;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the bundles whose lifetime is over. That takes two clocks, and a wrong clock must not cut a
 * link. So a neighbour from which nothing else has come for a while is heard again, which is safe
 * because streams ignore what they have had. The link loop owns it.
 */
final class Lifetimes {
  static final long WRONG_CLOCK_AFTER_MS = 10_000;

  /** For each neighbour whose last bundle had expired, when the first of that run came. */
  private final Map<String, Long> expiredSince = new HashMap<>();

  /** Takes each authentic bundle, and says whether to delete it. */
  boolean isOver(String neighbour, Bundle bundle, long now) {
    if (!bundle.isExpired(now)) {
      expiredSince.remove(neighbour);
      return false;
    }
    return Math.abs(now - expiredSince.computeIfAbsent(neighbour, _ -> now)) < WRONG_CLOCK_AFTER_MS;
  }
}
