package interisland.server;

/**
 * When a lookup worker takes its next batch, and whether that batch is still worth answering. It
 * affects only speed, never what an answer says. One thread owns it.
 */
final class Pace {
  /**
   * A round of the fence costs as much as dozens of lookups, so a busy worker lets queries gather:
   * for this long, times the root of the last batch's size. Delay and the rounds' cost then both
   * grow in proportion to the rate, until batches are full.
   */
  static final long GAP_UNIT_NANOS = Long.getLong("trial.unit", 110_000);

  /** How long a round may take before the next one starts without it. */
  static final long OVERLAP_NANOS = 500_000;

  /**
   * A client asks another node after 20 ms. A queue that stays longer than that is answered twice,
   * which keeps it long.
   */
  static final long MAX_AGE_NANOS = Long.getLong("trial.age", 12_000_000);

  /** A socket's worth. So a burst that the socket could hold is answered whole, however slowly. */
  static final int BURST_QUERIES = 4096;

  private long takenAt;
  private long gapNanos;
  private int takenSinceEmpty;

  Pace(long now) {
    takenAt = now;
  }

  /** Zero or less if the next batch may be taken now. */
  long nanosToGather(long now, boolean roundUnderWay) {
    boolean overlaps = roundUnderWay && takenSinceEmpty == 0;
    return takenAt - now + (overlaps ? Math.max(gapNanos, OVERLAP_NANOS) : gapNanos);
  }

  /**
   * Hears of a batch, and says whether to answer it or drop it.
   *
   * @param full whether more may be waiting in the socket
   * @param ageNanos how long the batch's newest query has waited
   */
  boolean admits(int size, boolean full, long ageNanos, long now) {
    takenSinceEmpty = full ? Math.min(takenSinceEmpty + size, BURST_QUERIES + 1) : 0;
    if (size > 0) {
      // Clients that wait for replies before asking more fall silent, and end the wait's use.
      long useful = Math.max(0, now - takenAt - ageNanos);
      long wanted = full ? 0 : (long) (GAP_UNIT_NANOS * Math.sqrt(size - 1.0));
      gapNanos = Math.min(wanted, useful + useful / 8);
      takenAt = now;
    }
    return takenSinceEmpty <= BURST_QUERIES || ageNanos <= MAX_AGE_NANOS;
  }
}
