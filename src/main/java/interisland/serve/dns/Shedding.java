package interisland.serve.dns;

import interisland.base.udp.DatagramBatch;
import interisland.base.udp.UdpSocket;

/**
 * Keeps the queue in an overloaded socket short. A client asks another node after 20 ms, so a queue
 * that stays longer than that is answered twice, which keeps it long. Any of the socket's workers
 * may call.
 */
final class Shedding {
  static final long MAX_AGE_NANOS = 12_000_000;

  /** A socket's worth. So a burst that the socket could hold is answered whole, however slowly. */
  static final int BURST_QUERIES = 8192;

  /** More than a short queue holds. */
  private static final int STILL_BEHIND_QUERIES = 2048;

  static final long RECOVERY_NANOS = 100_000_000;

  private final UdpSocket socket;
  private long takenSinceEmpty;
  private long behindAt;
  private boolean queueShort;

  Shedding(UdpSocket socket) {
    this.socket = socket;
  }

  /**
   * Hears of each look at the socket, and says whether to drop what was found. Even reading a query
   * has a cost, so from the first drop the kernel does the dropping, until the workers keep up.
   *
   * @param ageNanos of the newest query that was taken
   */
  synchronized boolean drops(DatagramBatch taken, long ageNanos, long now) {
    takenSinceEmpty = taken.isFull() ? takenSinceEmpty + taken.size() : 0;
    boolean old = takenSinceEmpty > BURST_QUERIES && ageNanos > MAX_AGE_NANOS;
    if (takenSinceEmpty > STILL_BEHIND_QUERIES) {
      behindAt = now;
    }
    if (queueShort ? now - behindAt > RECOVERY_NANOS : old) {
      queueShort = !queueShort;
      socket.keepQueueShort(queueShort);
    }
    return old;
  }

  synchronized boolean isQueueShort() {
    return queueShort;
  }
}
