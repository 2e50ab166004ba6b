package interisland.dtn.link;

/** What one neighbour's reports have shown of the link to it, since this sender began. */
final class LossRecord {
  /** Four times the longest gap that a receiver counts as loss, so that no one cut decides. */
  private static final int SAMPLE = 2048;

  private long sampled;
  private long sampledMissed;
  private boolean losesMost;

  void observe(long arrived, long missed) {
    sampled += arrived + missed;
    sampledMissed += missed;
    if (sampled >= SAMPLE) {
      beginSample(2 * sampledMissed > sampled);
    }
  }

  /** A link that has little left to deliver is keeping up, and might take days over a sample. */
  void outstanding(long packets) {
    if (packets < SAMPLE / 8) {
      beginSample(false);
    }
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
