package interisland.ticket;

/**
 * How long a node lets misses gather after a command. A log entry costs as much as forty tickets,
 * so the pause grows with the rate: none under 200 misses a second, and 8 ms from 900. From 3,000,
 * where the processors run short, it grows again.
 */
final class Pace {
  static final int MAX_PAUSE_MS = 16;

  private static final double MEMORY_NANOS = 100e6;
  private static final double FREE_MISSES = 10;
  private static final double MISSES_PER_MS = 10;
  private static final int USUAL_PAUSE_MS = 8;
  private static final double FLOOD_MISSES = 300;
  private static final double FLOOD_MISSES_PER_MS = 25;

  /** About as many misses as came in the time that is remembered. */
  private double recent;

  private long countedAt;

  Pace(long nanos) {
    countedAt = nanos;
  }

  /** Counts the misses of a command, and gives the pause after it. */
  int pauseMs(int misses, long nanos) {
    recent = recent * Math.max(0, 1 - (nanos - countedAt) / MEMORY_NANOS) + misses;
    countedAt = nanos;
    double usual = Math.clamp((recent - FREE_MISSES) / MISSES_PER_MS, 0, USUAL_PAUSE_MS);
    double more = Math.max(0, (recent - FLOOD_MISSES) / FLOOD_MISSES_PER_MS);
    return (int) Math.min(usual + more, MAX_PAUSE_MS);
  }
}
