package interisland.dtn.link.coding;

import interisland.dtn.link.frame.Sizes;

/**
 * The repair that a way through agents has shown that it needs. An agent stores all that it is
 * given, so a way that loses nothing gets none, and only packets earn it, never time. See
 * journal/agents.md.
 */
public final class AgentLoss {
  private static final double MEMORY_SYMBOLS = 4096;

  /** Fewer losses may be one accident. */
  private static final double LEAST_MISSED = 3;

  /** A greater loss is taken for an outage, which no repair in the same queue would outlast. */
  private static final double MAX_LOSS = 0.2;

  /**
   * A flow ends with repair for so many standard deviations more than its expected loss. The
   * estimate has an error too.
   */
  private static final int DEVIATIONS = 5;

  /** The code needs about so many repairs more than there are losses. */
  private static final int EXCESS = 2;

  private double arrived;
  private double missed;
  private double owed;
  private double expected;

  public void observe(long moreArrived, long moreMissed) {
    double kept = Math.exp(-moreArrived / MEMORY_SYMBOLS);
    arrived = arrived * kept + moreArrived;
    missed = Math.max(0, missed * kept + moreMissed);
  }

  public boolean isLossy() {
    return missed >= LEAST_MISSED;
  }

  public void packetSent() {
    double loss = Math.min(MAX_LOSS, missed / (arrived + missed));
    owed += loss / (1 - loss);
    expected = Math.min(expected + loss, Sizes.MAX_WINDOW * loss);
  }

  /** Whether a repair is due, which then counts as sent. */
  public boolean takeRepair(boolean flowEnded) {
    if (flowEnded && expected > 0) {
      owed += EXCESS + DEVIATIONS * Math.sqrt(expected);
      expected = 0;
    }
    boolean due = owed >= 1;
    owed -= due ? 1 : 0;
    return due;
  }
}
