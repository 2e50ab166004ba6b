package interisland.dtn.link;

import java.util.HashMap;
import java.util.Map;

/**
 * Decides when a leader takes a neighbour's silence for a fault of its own machine, and lets a
 * follower that hears the neighbour try. Times are mission milliseconds.
 */
final class OwnFault {
  /** Time for another probe, unless the leader hears nobody. */
  private static final long PATIENCE_MS = 20_000;

  private static final long FIRST_PAUSE_MS = 3_600_000;
  private static final long LAST_PAUSE_MS = 24 * FIRST_PAUSE_MS;

  /** Pauses are so many times shorter for a neighbour that the leader does not hear. */
  private static final int HASTE = 16;

  private final Map<String, Long> heardAt = new HashMap<>();
  private final Map<String, Long> suspectedAt = new HashMap<>();
  private long anyHeardAt;
  private long passedAt;
  private long pauseMs;

  void heardHere(String neighbour, long now) {
    heardAt.put(neighbour, now);
    anyHeardAt = now;
  }

  /** The neighbour is not silent. */
  void dismiss(String neighbour) {
    suspectedAt.remove(neighbour);
  }

  void dismissAll() {
    suspectedAt.clear();
  }

  /**
   * A follower has heard a silent neighbour. Returns whether to pass it the lead. If the leader
   * hears anybody, the fault may be the link's, so that is tried ever more seldom, however many are
   * silent.
   */
  boolean heardByFollower(String neighbour, Timing timing, long now) {
    long since = suspectedAt.merge(neighbour, now, Math::min);
    long overdue = timing.answer(since).map(Timing.Answer::overdue).orElse(Long.MAX_VALUE);
    long restedMs = Math.abs(now - passedAt);
    boolean unheard = heardAt.getOrDefault(neighbour, 0L) < since - PATIENCE_MS;
    boolean due =
        anyHeardAt < since - PATIENCE_MS
            ? now > overdue
            : now - PATIENCE_MS > overdue && restedMs >= (unheard ? pauseMs / HASTE : pauseMs);
    if (due) {
      passedAt = now;
      pauseMs =
          restedMs > 2 * LAST_PAUSE_MS ? FIRST_PAUSE_MS : Math.min(2 * pauseMs, LAST_PAUSE_MS);
      dismissAll();
    }
    return due;
  }
}
