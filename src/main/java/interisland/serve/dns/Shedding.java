package interisland.serve.dns;

import interisland.base.udp.UdpSocket;

/**
 * Keeps the queue in an overloaded socket short. A client asks another node after 20 ms, so a query
 * that waits longer than that, in the socket and then for the fence, is answered twice, which keeps
 * the queue long. Any of the socket's workers may call.
 */
final class Shedding {
  static final long MAX_AGE_NANOS = 12_000_000;

  private static final long RETRY_NANOS = 20_000_000;

  /** For the socket and the fence together. A batch's first query is older than its last. */
  private static final long WHOLE_WAIT_NANOS = 16_000_000;

  /** To keep the queue younger than this, a worker would do little else than drop. */
  private static final long LEAST_AGE_NANOS = 3_000_000;

  /** A socket's worth. So a burst that the socket could hold is answered whole, however slowly. */
  static final int BURST_QUERIES = 8192;

  /** On a long path, where any hiccup makes queries old, so many are answered all the same. */
  private static final int HICCUP_QUERIES = 768;

  /** More than a short queue holds. */
  private static final int STILL_BEHIND_QUERIES = 2048;

  static final long RECOVERY_NANOS = 100_000_000;

  private static final long LEAST_GATHERING_NANOS = 1_000_000;
  private static final int MOST_BATCHES_ON_A_PATH = 16;
  private static final int SMOOTHING_QUERIES = 4096;
  private static final int BATCHES_A_SAMPLE = 256;

  private final UdpSocket socket;
  private long takenSinceEmpty;
  private long behindAt;
  private volatile boolean queueShort;
  private volatile long waitNanos;

  /** The shortest wait in the last sample of batches. */
  private volatile long pathNanos;

  /** What one query usually takes to answer. It starts as a guess. */
  private volatile long queryNanos = 4000;

  private long leastNanos = WHOLE_WAIT_NANOS;
  private int sampled;

  Shedding(UdpSocket socket) {
    this.socket = socket;
  }

  /**
   * Hears of each batch that has been answered.
   *
   * @param nanos from the socket to its replies
   * @param workNanos what writing and sending those took
   */
  synchronized void answered(int queries, long nanos, long workNanos) {
    // A batch in which the worker lost its processor counts for little.
    long usual = queries * queryNanos;
    queryNanos += (Math.min(workNanos, 2 * usual) - usual) / SMOOTHING_QUERIES;
    waitNanos = Math.min(nanos, WHOLE_WAIT_NANOS);
    leastNanos = Math.min(leastNanos, nanos);
    if (++sampled == BATCHES_A_SAMPLE || nanos < pathNanos) {
      pathNanos = leastNanos;
      leastNanos = WHOLE_WAIT_NANOS;
      sampled = 0;
    }
  }

  /**
   * How many of a worker's batches may wait for the fence. On a long path it is as many as the
   * worker can answer in one round trip: fewer would leave it idle, and more would be a queue.
   */
  int mostWaitingBatches() {
    // An overloaded worker also needs time to drop.
    long nanos = queueShort ? pathNanos * 2 / 3 : pathNanos;
    return Math.clamp(
        nanos / (UdpWorker.BATCH_SLOTS * queryNanos),
        UdpWorker.MAX_WAITING_BATCHES,
        MOST_BATCHES_ON_A_PATH);
  }

  /**
   * Bounds how much longer a worker lets queries gather. They get at most half of the wait that the
   * path leaves them. An overloaded worker spaces its batches evenly: those that are taken together
   * leave together, and until then all that arrives grows old in the socket.
   */
  long nanosToGather(long wanted, long sinceLastBatch) {
    long most = Math.max(LEAST_GATHERING_NANOS, (WHOLE_WAIT_NANOS - pathNanos) / 2);
    long least = queueShort ? waitNanos / mostWaitingBatches() : 0;
    return Math.max(least - sinceLastBatch, Math.min(wanted, most - sinceLastBatch));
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
    boolean far = pathNanos > WHOLE_WAIT_NANOS / 2;
    // Dropping empties the socket, so what follows soon is no new burst.
    boolean standing = takenSinceEmpty > (!queueShort ? BURST_QUERIES : far ? HICCUP_QUERIES : 0);
    // On a long path queries gather only briefly, so a batch's first is hardly older than its last.
    long whole = far ? RETRY_NANOS : WHOLE_WAIT_NANOS;
    long allowed = Math.clamp(whole - waitNanos, LEAST_AGE_NANOS, MAX_AGE_NANOS);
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
