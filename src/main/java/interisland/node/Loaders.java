package interisland.node;

import interisland.base.udp.ThreadPriority;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Threads that help to load the zones, about one for each core. The state loop waits for them, so
 * they have its priority, and a name that ranks them with it. They end when they are idle.
 */
final class Loaders {
  /** Each passes a shard through the heap, which may be small. */
  private static final int MOST_THREADS = 8;

  private Loaders() {}

  static Executor pool() {
    int cores = Runtime.getRuntime().availableProcessors();
    if (cores == 1) {
      return Runnable::run;
    }
    // The rest of a return fills the other of two cores, and two loaders take a third more CPU.
    int threads = cores == 2 ? 1 : Math.min(MOST_THREADS, cores);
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
    work.run();
  }
}
