package interisland.dtn.link;

/** What one neighbour's reports have shown of the link to it, since this sender began. */
final class LossRecord {
  /**
   * After n packets that all arrived, about one in n may still be lost. So a longer hop needs more
   * of them, and the wait that a packet risks is the same on any.
   */
  private static final long ROUND_TRIP_MS_PER_PACKET = 5000;

  /** Long enough to meet the next burst, on a link that loses 5% in bursts of 50. */
  private static final int PACKETS_AFTER_LOSS = 4096;

  /** Four times the longest gap that a receiver counts as loss, so that no one cut decides. */
  private static final int SAMPLE = 2048;

  private long arrivedInARow;
  private boolean hasLost;
  private long sampled;
  private long sampledMissed;
  private boolean losesMost;

  void observe(long arrived, long missed) {
    arrivedInARow += arrived;
    if (missed > 0) {
      lost();
    }
    sampled += arrived + missed;
    sampledMissed += missed;
    if (sampled >= SAMPLE) {
      beginSample(2 * sampledMissed > sampled);
    }
  }

  void lost() {
    hasLost = true;
    arrivedInARow = 0;
  }

  /** A link that has little left to deliver is keeping up, and might take days over a sample. */
  void outstanding(long packets) {
    if (packets < SAMPLE / 8) {
      beginSample(false);
    }
  }

  boolean isClean(long roundTripMs) {
    return arrivedInARow
        >= Math.max(hasLost ? PACKETS_AFTER_LOSS : 1, roundTripMs / ROUND_TRIP_MS_PER_PACKET);
  }

  /** Whether over half of the last sample was lost. */
  boolean losesMost() {
    return losesMost;
  }

  private void beginSample(boolean lastLostMost) {
    losesMost = lastLostMost;
    sampled = 0;
    sampledMissed = 0;
  }
}
