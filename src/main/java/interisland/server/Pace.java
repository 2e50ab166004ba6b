package interisland.server;

/**
 * When a lookup worker takes its next batch. One thread owns it.
 *
 * <p>A round of the fence costs as much as dozens of lookups, so queries are left to gather between
 * rounds. That slows a client which waits for replies before it asks more, so long gaps are kept
 * for when other work needs the processors.
 */
final class Pace {
  /** For each query of the last batch but the first, so one question at a time never waits. */
  private static final long CALM_NANOS_PER_QUERY = 25_000;

  private static final long MAX_CALM_NANOS = 500_000;

  private static final long BUSY_NANOS = 500_000;
  private static final long BUSY_NANOS_PER_QUERY = 5_000;

  private long takenAt;
  private long gapNanos;
  private boolean backlog;

  Pace(long now) {
    takenAt = now;
  }

  /**
   * Zero or less if the next batch may be taken now.
   *
   * @param roundNanos how long the round under way is worth waiting for
   */
  long nanosToGather(long now, long roundNanos) {
    long gap = takenAt - now + gapNanos;
    return backlog ? gap : Math.max(gap, roundNanos);
  }

  /**
   * Hears of each look at the socket.
   *
   * @param full whether more may be waiting there
   * @param busy whether other work needs the processors
   */
  void took(int queries, boolean full, boolean busy, long now) {
    backlog = full;
    if (queries > 0) {
      takenAt = now;
      long calm = Math.min(MAX_CALM_NANOS, (queries - 1) * CALM_NANOS_PER_QUERY);
      gapNanos = full ? 0 : busy ? BUSY_NANOS + queries * BUSY_NANOS_PER_QUERY : calm;
    }
  }
}
