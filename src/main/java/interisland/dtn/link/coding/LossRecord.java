package interisland.dtn.link.coding;

/** What one neighbour's reports have shown of the link to it, since this sender began. */
public final class LossRecord {
  /** Four times the longest gap that a receiver counts as loss, so that no one cut decides. */
  private static final int SAMPLE = 2048;

  /** Several heartbeats, which may be all that a link carries. */
  private static final long CALM_MS = 300_000;

  private static final int CALM_LEAD = 48;

  /** By how many the packets that arrived have lately outnumbered those that were lost. */
  private long lead;

  private boolean lostLead;
  private long lostLeadAt;
  private long sampled;
  private long sampledMissed;
  private boolean losesMost;

  public void observe(long arrived, long missed) {
    lead = Math.clamp(lead + arrived - missed, 0, CALM_LEAD);
    lostLead |= lead == 0;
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
  public boolean losesMost(long outstanding, long now) {
    lostLeadAt = lostLead ? now : lostLeadAt;
    lostLead = false;
    boolean calm = lead == CALM_LEAD || Math.abs(now - lostLeadAt) >= CALM_MS;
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
