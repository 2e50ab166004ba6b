package interisland.node;

import interisland.base.udp.CollectorThreads;
import interisland.base.udp.ThreadPriority;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Threads that help to load the zones, one for each core. The state loop waits for them, so they
 * have its priority, and a name that ranks them with it. They end when they are idle.
 */
final class Loaders {
  /** Each passes a shard through the heap, which may be small. */
  private static final int MOST_THREADS = 8;

  private static int running;

  private Loaders() {}

  static Executor pool() {
    int threads = Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors());
    if (threads == 1) {
      return Runnable::run;
    }
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            work -> Thread.ofPlatform().name("state-loader").daemon().unstarted(() -> run(work)));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private static void run(Runnable work) {
    var _ = ThreadPriority.WRITES.claim();
    count(1);
    try {
      work.run();
    } finally {
      count(-1);
    }
  }

  /**
   * Loaders take every core, and would starve the compiler. Until it is done they are several times
   * slower, the more so as they all write the same counters. See journal/cheaper-returns.md.
   */
  private static synchronized void count(int change) {
    boolean were = running > 0;
    running += change;
    if (were != (running > 0)) {
      CollectorThreads.hastenOptimiser(running > 0);
    }
  }
}
