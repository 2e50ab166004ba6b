package interisland.base.health;

import java.time.Duration;

/**
 * Whether something has lately gone badly too often. It judges each stretch of samples once that is
 * long and full enough, and the verdict stands until the next. Any thread may call.
 */
public final class Trend {
  private final long stretchNanos;
  private final int leastSamples;
  private final double share;
  private long beganNanos;
  private int samples;
  private int badSamples;
  private volatile boolean bad;

  /** The trend turns bad at this share of bad samples, and good again below half of it. */
  public Trend(Duration stretch, int leastSamples, double share) {
    stretchNanos = stretch.toNanos();
    this.leastSamples = leastSamples;
    this.share = share;
  }

  public synchronized void add(boolean badSample, long nanos) {
    if (samples++ == 0) {
      beganNanos = nanos;
    }
    badSamples += badSample ? 1 : 0;
    if (samples >= leastSamples && nanos - beganNanos >= stretchNanos) {
      bad = badSamples >= samples * (bad ? share / 2 : share);
      samples = 0;
      badSamples = 0;
    }
  }

  public boolean isBad() {
    return bad;
  }
}
