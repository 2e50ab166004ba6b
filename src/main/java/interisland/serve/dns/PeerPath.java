package interisland.serve.dns;

/**
 * How far off the other gateways are, judged by the shortest recent wait for the fence. A busy
 * machine makes most waits long, but only distance makes them all so. Any thread may read it, and
 * one at a time may add to it.
 */
final class PeerPath {
  private static final long LONG_NANOS = 8_000_000;

  /** Past this, no client that asks again after 20 ms can be answered before it does. */
  private static final long LONGEST_NANOS = 16_000_000;

  /** About what a full batch takes to answer. */
  private static final long BATCH_NANOS = 1_400_000;

  static final int WAITS_A_SAMPLE = 256;

  private volatile long nanos;
  private long leastNanos = LONGEST_NANOS;
  private int sampled;

  void add(long waitNanos) {
    leastNanos = Math.min(leastNanos, waitNanos);
    if (++sampled == WAITS_A_SAMPLE || waitNanos < nanos) {
      nanos = leastNanos;
      leastNanos = LONGEST_NANOS;
      sampled = 0;
    }
  }

  boolean isLong() {
    return nanos > LONG_NANOS;
  }

  /** How many full batches a worker can answer in one round trip. */
  int batches() {
    return (int) (nanos / BATCH_NANOS);
  }
}
