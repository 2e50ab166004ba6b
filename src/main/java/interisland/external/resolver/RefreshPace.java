package interisland.external.resolver;

import interisland.dns.Name;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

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
    long usedAt;

    /** Whether the time of use is only a guess. */
    boolean presumed;

    /** When the TTL ran out or will. It is empty until this leader has looked. */
    OptionalLong expiresAt = OptionalLong.empty();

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
   * Takes a name over from an earlier leader. With no time of use, it keeps the pace of a used one,
   * and the rank of an idle one.
   */
  void inherit(Name name, @Nullable Long usedAt, long now) {
    Use use = new Use(usedAt == null ? now : Math.min(usedAt, now));
    use.presumed = usedAt == null;
    uses.put(name, use);
  }

  /** The pause after a look that began at {@code lookedAt}. A new name counts as just used. */
  long pauseMs(Name name, long ttlS, long lookedAt) {
    Use use = uses.computeIfAbsent(name, _ -> new Use(lookedAt));
    long byTtl = Math.clamp(1000 * ttlS, leastMs, mostMs);
    use.expiresAt = OptionalLong.of(lookedAt + byTtl);
    return Math.clamp((lookedAt - use.usedAt - IDLE_AFTER_MS) / 4, byTtl, mostMs);
  }

  void used(Name name, long now) {
    Use use = uses.computeIfAbsent(name, _ -> new Use(now));
    use.usedAt = now;
    use.presumed = false;
  }

  boolean isIdle(Name name, long now) {
    Use use = uses.get(name);
    return use != null && (use.presumed || now - use.usedAt >= IDLE_AFTER_MS);
  }

  /** When the name's TTL ends, or now if that is not known. */
  long expiresAt(Name name, long now) {
    Use use = uses.get(name);
    return use == null ? now : use.expiresAt.orElse(now);
  }

  void forget(Name name) {
    uses.remove(name);
  }
}
