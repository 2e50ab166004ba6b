package interisland.dtn.link;

/**
 * Decides when a leader takes a neighbour's silence for a fault of its own machine, and lets a
 * follower that hears the neighbour try. Times are mission milliseconds.
 */
final class OwnFault {
  private static final long NEVER = Long.MAX_VALUE;

  /** Time for another probe, if the leader hears the neighbour too. */
  private static final long PATIENCE_MS = 20_000;

  private static final long FIRST_PAUSE_MS = 3_600_000;
  private static final long LAST_PAUSE_MS = 24 * FIRST_PAUSE_MS;

  private long heardHereAt = Long.MIN_VALUE;
  private long suspectedAt = NEVER;
  private long passedAt;
  private long pauseMs;

  void heardHere(long now) {
    heardHereAt = now;
  }

  /** The neighbour is not silent, or this node has stopped leading. */
  void dismiss() {
    suspectedAt = NEVER;
  }

  /**
   * A follower has heard the silent neighbour. Returns whether to pass it the lead. If the leader
   * hears the neighbour too, the fault is more likely the link's, so that is tried ever more
   * seldom.
   */
  boolean heardByFollower(Timing timing, long now) {
    suspectedAt = Math.min(suspectedAt, now);
    long overdue = timing.answer(suspectedAt).map(Timing.Answer::overdue).orElse(NEVER);
    boolean deaf = heardHereAt < suspectedAt - PATIENCE_MS;
    if (deaf
        ? now <= overdue
        : now - PATIENCE_MS <= overdue || Math.abs(now - passedAt) < pauseMs) {
      return false;
    }
    passedAt = now;
    pauseMs = Math.clamp(2 * pauseMs, FIRST_PAUSE_MS, LAST_PAUSE_MS);
    dismiss();
    return true;
  }
}
