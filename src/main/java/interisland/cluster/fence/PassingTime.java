package interisland.cluster.fence;

import java.util.concurrent.TimeUnit;

/**
 * How long a node that is behind waits for its own view before it passes queries on: as long as
 * peers have lately taken to answer them. Passing costs both ends far more than answering, so among
 * gateways that are all short of CPU it only leaves each further behind. See journal/cold-start.md.
 * The fence loop writes, and any thread may read.
 */
final class PassingTime {
  static final long LEAST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  static final long MOST_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** A node that waits passes nothing, and so would never learn that its peers are quick again. */
  static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Slowest(long nanos, long at) {}

  private volatile Slowest slowest = new Slowest(LEAST_NANOS, 0);

  /** A peer has answered a passed query in this time. */
  void took(long nanos, long now) {
    if (nanos >= patienceNanos(now)) {
      slowest = new Slowest(Math.min(nanos, MOST_NANOS), now);
    }
  }

  long patienceNanos(long now) {
    Slowest last = slowest;
    return now - last.at < KEPT_NANOS ? last.nanos : LEAST_NANOS;
  }
}
