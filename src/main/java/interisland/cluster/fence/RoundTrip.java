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

  private static final long MAX_SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int SMOOTHING = 16;

  private long meanNanos;

  /** One long round, as across a peer's pause, counts for little. */
  void took(long nanos) {
    meanNanos += (Math.min(nanos, 2 * usualNanos()) - meanNanos) / SMOOTHING;
  }

  long usualNanos() {
    return Math.clamp(meanNanos, MIN_USUAL_NANOS, MAX_USUAL_NANOS);
  }

  /** On a path with this round trip, a peer that takes longer is slow, and another is asked. */
  long slowNanos(long pathNanos) {
    return Math.max(2 * usualNanos(), Math.min(pathNanos + pathNanos / 2, MAX_SLOW_NANOS));
  }
}
