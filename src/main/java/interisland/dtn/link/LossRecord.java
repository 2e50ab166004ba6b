package interisland.dtn.link;

/** What one neighbour's reports have shown of the link to it, since this sender began. */
final class LossRecord {
  /** Four times the longest gap that a receiver counts as loss, so that no one cut decides. */
  private static final int SAMPLE = 2048;

  /** Several heartbeats, which may be all that a link carries. */
  private static final long CALM_MS = 300_000;

  private static final int CALM_PACKETS = 128;

  private long arrivedInARow;
  private boolean newLoss;
  private long lostAt;
  private long sampled;
  private long sampledMissed;
  private boolean losesMost;

  void observe(long arrived, long missed) {
    newLoss |= missed > 0;
    arrivedInARow = missed > 0 ? 0 : arrivedInARow + arrived;
    sampled += arrived + missed;
    sampledMissed += missed;
    if (sampled >= SAMPLE) {
      beginSample(2 * sampledMissed > sampled);
    }
  }

  /**
   * Whether over half of the last sample was lost. Call it every moment. A link that has little
   * left to deliver might take days over the next sample, so a calm ends its verdict too.
   */
  boolean losesMost(long outstanding, long now) {
    lostAt = newLoss ? now : lostAt;
    newLoss = false;
    boolean calm = arrivedInARow >= CALM_PACKETS || Math.abs(now - lostAt) >= CALM_MS;
    if (outstanding < SAMPLE / 8 && (calm || !losesMost)) {
      beginSample(false);
    }
    return losesMost;
  }

  private void beginSample(boolean lastLostMost) {
    losesMost = lastLostMost;
    sampled = 0;
    sampledMissed = 0;
  }
}
