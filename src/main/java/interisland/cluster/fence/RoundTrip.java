package interisland.cluster.fence;

import java.util.concurrent.TimeUnit;

/**
 * How long one thread's rounds usually take, and the waits that follow from it. Rounds slow down on
 * a long network or a busy machine, where more of them would only add to the delay.
 */
final class RoundTrip {
  private static final long MIN_USUAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** The death of the peer that is asked first costs a lookup twice this. */
  private static final long MAX_USUAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final int SMOOTHING = 16;

  private long meanNanos;

  /** One long round, as across a peer's pause, counts for little. */
  void took(long nanos) {
    meanNanos += (Math.min(nanos, slowNanos()) - meanNanos) / SMOOTHING;
  }

  long usualNanos() {
    return Math.clamp(meanNanos, MIN_USUAL_NANOS, MAX_USUAL_NANOS);
  }

  /** A peer that takes longer is slow, and another is asked. */
  long slowNanos() {
    return 2 * usualNanos();
  }
}
