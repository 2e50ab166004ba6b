package interisland.external.resolver;

import interisland.dns.Name;
import interisland.external.resolver.Notes.Use;
import java.util.Objects;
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

  private final Notes notes;
  private final long leastMs;
  private final long mostMs;

  RefreshPace(Notes notes, int minTtlS, long boundMs) {
    this.notes = notes;
    leastMs = 1000L * minTtlS;
    mostMs = Math.max(leastMs, boundMs / 4);
  }

  /**
   * Takes a name over from an earlier leader. With no time of use, it keeps the pace of a used one,
   * and the rank of an idle one.
   */
  void inherit(Name name, @Nullable Long usedAt, long now) {
    notes.setUse(name, new Use(usedAt == null ? now : Math.min(usedAt, now), usedAt == null, 0));
  }

  /** The pause after a look that began at {@code lookedAt}. A new name counts as just used. */
  long pauseMs(Name name, long ttlS, long lookedAt) {
    Use use = Objects.requireNonNullElse(notes.use(name), new Use(lookedAt, false, 0));
    long byTtl = Math.clamp(1000 * ttlS, leastMs, mostMs);
    notes.setUse(name, new Use(use.usedAt(), use.presumed(), lookedAt + byTtl));
    return Math.clamp((lookedAt - use.usedAt() - IDLE_AFTER_MS) / 4, byTtl, mostMs);
  }

  void used(Name name, long now) {
    Use use = notes.use(name);
    notes.setUse(name, new Use(now, false, use == null ? 0 : use.expiresAt()));
  }

  boolean isIdle(Name name, long now) {
    Use use = notes.use(name);
    return use != null && (use.presumed() || now - use.usedAt() >= IDLE_AFTER_MS);
  }

  /** When the name's TTL ends, or now if that is not known. */
  long expiresAt(Name name, long now) {
    Use use = notes.use(name);
    return use == null || use.expiresAt() == 0 ? now : use.expiresAt();
  }

  void forget(Name name) {
    notes.forgetUse(name);
  }
}
