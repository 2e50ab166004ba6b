package interisland.server;

import interisland.udp.Clocks;
import java.util.concurrent.atomic.AtomicLong;

/** Whether the process spends much of its cores on more than lookups, as in a drain. */
final class OtherWork {
  private static final long PERIOD_NANOS = 50_000_000;

  /** Above what replying to the peers' probes takes. */
  private static final double HEAVY_SHARE = 0.15;

  private final int cores = Runtime.getRuntime().availableProcessors();
  private final AtomicLong workersCpu = new AtomicLong();

  /** One worker's reading, which also counts that worker's own time out. It must own it. */
  final class Gauge {
    private final Clocks clocks = new Clocks();
    private long readAt = System.nanoTime();
    private long ownCpu;
    private long othersCpu;
    private double share;

    boolean isHeavy(long now) {
      if (now - readAt >= PERIOD_NANOS) {
        long own = clocks.threadCpu();
        long others = clocks.processCpu() - workersCpu.addAndGet(own - ownCpu);
        // The other workers' times are up to a period old, which the average evens out.
        share += ((others - othersCpu) / (double) (now - readAt) / cores - share) / 4;
        readAt = now;
        ownCpu = own;
        othersCpu = others;
      }
      return share > HEAVY_SHARE;
    }
  }
}
