package interisland.server;

import interisland.udp.Batch;
import interisland.udp.Clocks;
import interisland.udp.UdpSocket;

/**
 * Keeps the queue in an overloaded worker's socket short. A client asks another node after 20 ms,
 * so a queue that stays longer than that is answered twice, which keeps it long. One thread owns
 * it.
 */
final class Shedding {
  static final long MAX_AGE_NANOS = 12_000_000;

  /** A socket's worth. So a burst that the socket could hold is answered whole, however slowly. */
  static final int BURST_QUERIES = 4096;

  /** More than a short queue holds. */
  private static final int STILL_BEHIND_QUERIES = 1024;

  static final long RECOVERY_NANOS = 100_000_000;

  private final UdpSocket socket;
  private final Clocks clocks = new Clocks();
  private long takenSinceEmpty;
  private long behindAt;
  private boolean queueShort;

  Shedding(UdpSocket socket) {
    this.socket = socket;
  }

  /**
   * Hears of each look at the socket, and says whether to drop what was found. Even reading a query
   * has a cost, so from the first drop the kernel does the dropping, until the worker keeps up.
   */
  boolean drops(Batch taken, long now) {
    takenSinceEmpty = taken.isFull() ? takenSinceEmpty + taken.size() : 0;
    boolean old =
        takenSinceEmpty > BURST_QUERIES && clocks.sinceLastArrival(socket) > MAX_AGE_NANOS;
    if (takenSinceEmpty > STILL_BEHIND_QUERIES) {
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
