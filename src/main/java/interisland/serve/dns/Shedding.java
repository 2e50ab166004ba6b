package interisland.serve.dns;

import interisland.base.udp.UdpSocket;

/**
 * Keeps the queue in an overloaded socket short. A client asks another node after 20 ms, so a query
 * that waits longer than that, in the socket and then for the fence, is answered twice, which keeps
 * the queue long. Any of the socket's workers may call.
 */
final class Shedding {
  static final long MAX_AGE_NANOS = 12_000_000;

  /** For the socket and the fence together. A batch's first query is older than its last. */
  private static final long WHOLE_WAIT_NANOS = 16_000_000;

  /** To keep the queue younger than this, a worker would do little else than drop. */
  private static final long LEAST_AGE_NANOS = 3_000_000;

  /** A socket's worth. So a burst that the socket could hold is answered whole, however slowly. */
  static final int BURST_QUERIES = 8192;

  /** More than a short queue holds. */
  private static final int STILL_BEHIND_QUERIES = 2048;

  static final long RECOVERY_NANOS = 100_000_000;

  private final UdpSocket socket;
  private long takenSinceEmpty;
  private long behindAt;
  private volatile boolean queueShort;
  private volatile long waitNanos;

  Shedding(UdpSocket socket) {
    this.socket = socket;
  }

  /** Hears how long each batch took from the socket to its replies. */
  void answered(long nanos) {
    waitNanos = Math.min(nanos, WHOLE_WAIT_NANOS);
  }

  /**
   * How long after one batch a worker is to take its next. Batches that are taken together leave
   * together, and until then all that arrives grows old in the socket.
   */
  long spacingNanos() {
    return queueShort ? waitNanos / UdpWorker.MAX_WAITING_BATCHES : 0;
  }

  /**
   * Hears of each look at the socket, and says whether to drop what was found. Even reading a query
   * has a cost, so from the first drop the kernel does the dropping, until the workers keep up.
   *
   * @param full whether more may be waiting there
   * @param ageNanos of the newest query that was taken
   */
  synchronized boolean drops(int taken, boolean full, long ageNanos, long now) {
    takenSinceEmpty = full ? takenSinceEmpty + taken : 0;
    // Dropping empties the socket, so what follows soon is no new burst.
    boolean standing = takenSinceEmpty > (queueShort ? 0 : BURST_QUERIES);
    long allowed = Math.clamp(WHOLE_WAIT_NANOS - waitNanos, LEAST_AGE_NANOS, MAX_AGE_NANOS);
    boolean old = standing && ageNanos > allowed;
    if (old || takenSinceEmpty > STILL_BEHIND_QUERIES) {
      behindAt = now;
    }
    if (queueShort ? now - behindAt > RECOVERY_NANOS : old) {
      queueShort = !queueShort;
      socket.keepQueueShort(queueShort);
    }
    return old;
  }

  boolean isQueueShort() {
    return queueShort;
  }
}
