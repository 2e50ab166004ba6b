package interisland.consensus;

/**
 * How long a node lets commands gather after it has sent a log entry. An entry costs every node a
 * sync and several wake-ups, whatever it holds. The pause doubles while commands meet each other,
 * and halves while they come alone, so a client that sends one at a time never waits.
 */
final class Pace {
  static final int MAX_PAUSE_MS = 16;

  private int pauseMs;
  private long sentNanos;

  /** Notes an entry, and whether it had several commands or left before the last had applied. */
  void sent(boolean crowded, long now) {
    pauseMs = crowded ? Math.clamp(2L * pauseMs, 1, MAX_PAUSE_MS) : pauseMs / 2;
    sentNanos = now;
  }

  /** How much of the pause is left. */
  long waitMs(long now) {
    return Math.max(0, pauseMs - (now - sentNanos) / 1_000_000);
  }
}
