package interisland.serve.dns;

import interisland.base.udp.Rush;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * The workers that share a socket. The first takes a light load alone, so that each round of the
 * fence covers more queries, and the others sleep until its batches grow large. Any may call.
 */
final class WorkerScaler {
  static final int LARGE_BATCH = 192;

  static final long LINGER_NANOS = 100_000_000;

  /** The backlog of a stall clears sooner, and other ranks would only prolong its storm. */
  static final long RUSH_NANOS = 1_000_000_000;

  final List<Thread> threads = new CopyOnWriteArrayList<>();
  final Rush rush = new Rush(UdpWorker.NAME);
  private volatile long neededSince;
  private volatile long neededUntil;

  WorkerScaler(long now) {
    neededUntil = now;
  }

  /** Hears of each batch that a worker takes. */
  void took(int queries, long now) {
    if (queries >= LARGE_BATCH) {
      if (now - neededUntil >= 0) {
        neededSince = now;
      }
      neededUntil = now + LINGER_NANOS;
      threads.forEach(LockSupport::unpark);
      if (isRushed(now)) {
        rush.note(now);
      }
    }
  }

  /** Whether large batches have kept coming for long. */
  boolean isRushed(long now) {
    return now - neededUntil < 0 && now - neededSince >= RUSH_NANOS;
  }

  boolean needs(int place, long now) {
    return place == 0 || now - neededUntil < 0;
  }
}
