package interisland.external.resolver;

import interisland.dns.Name;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Sets the pause between two looks at a name. A name in use follows its TTL. One that nobody uses
 * waits a quarter of the time for which it has been idle, so its cost falls off quickly. No pause
 * lets a name go stale. Times are mission times. It is not replicated, and one thread owns it.
 */
final class RefreshPace {
  /**
   * A name in steady use is reported once in each period, so two reports are at most this far
   * apart.
   */
  private static final long IDLE_AFTER_MS = 2 * UseReports.PERIOD_MS;

  private static final class Use {
    final long usedAt;

    /** When the TTL ran out or will, if the next look was put off past that. */
    OptionalLong putOffFrom = OptionalLong.empty();

    Use(long usedAt) {
      this.usedAt = usedAt;
    }
  }

  private final Map<Name, Use> uses = new HashMap<>();
  private final long leastMs;
  private final long mostMs;

  RefreshPace(int minTtlS, long boundMs) {
    leastMs = 1000L * minTtlS;
    mostMs = Math.max(leastMs, boundMs / 4);
  }

  /**
   * The pause after a look that began at {@code lookedAt}. A name that is new here counts as just
   * used.
   */
  long pauseMs(Name name, long ttlS, long lookedAt) {
    Use use = uses.computeIfAbsent(name, _ -> new Use(lookedAt));
    long byTtl = Math.clamp(1000 * ttlS, leastMs, mostMs);
    long byUse = Math.clamp((lookedAt - use.usedAt - IDLE_AFTER_MS) / 4, byTtl, mostMs);
    use.putOffFrom = byUse > byTtl ? OptionalLong.of(lookedAt + byTtl) : OptionalLong.empty();
    return byUse;
  }

  /**
   * Notes a use. If the name's next look had been put off, gives the time at which it is now due.
   */
  OptionalLong used(Name name, long now) {
    Use before = uses.put(name, new Use(now));
    return before == null ? OptionalLong.empty() : before.putOffFrom;
  }

  void forget(Name name) {
    uses.remove(name);
  }
}
