package interisland.base.time;

/**
 * How long to let work gather after a batch, where a batch costs far more than its items. The pause
 * grows while items still come in its last quarter, and shrinks when they stop before that, as
 * their clients are then waiting for the replies. Work that comes after a pause leaves at once. One
 * thread owns it.
 */
public final class Gathering {
  private static final long STEP_NANOS = 50_000;

  private final long maxNanos;
  private long pauseNanos;
  private long takenAt;

  public Gathering(int maxMs, long now) {
    maxNanos = maxMs * 1_000_000L;
    takenAt = now;
  }

  /** Hears of a batch, with the time at which its last item came, and gives the pause after it. */
  public long pauseMs(long lastCameAt, long now) {
    boolean stillComing = 4 * (now - lastCameAt) <= now - takenAt;
    takenAt = now;
    pauseNanos =
        stillComing
            ? Math.min(maxNanos, pauseNanos + pauseNanos / 8 + STEP_NANOS)
            : pauseNanos - pauseNanos / 32;
    return pauseMs();
  }

  /** The present pause, for use after a batch that had none of this work. */
  public long pauseMs() {
    return Math.round(pauseNanos / 1e6);
  }
}
