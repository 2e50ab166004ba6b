package interisland.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.List;

/**
 * Gives a busy node's heap room for a full young generation, so that it pauses seldom, and takes
 * that back from a quiet one. G1 has no such setting: it resizes only after marking, by the share
 * of the heap that is free, and under steady work it adds regions without ever marking. The
 * launcher makes an explicit collection concurrent.
 */
public final class HeapSizer {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final int CALM_TICKS = 30;
  private static final int PACKING_TICKS = 12;
  private static final int QUIET_TICKS = 300;
  private static final long BUSY_BYTES_A_TICK = 3 << 20;
  private static final long BUSY_ROOM_BYTES = 56 << 20;
  private static final long QUIET_ROOM_BYTES = 4 << 20;
  private static final long SMALL_HEAP_BYTES = 192 << 20;
  private static final int LEAST_FREE_PERCENT = 25;
  private static final int MOST_FREE_PERCENT = 80;

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final List<MemoryPoolMXBean> oldGeneration =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();
  private long allocated;
  private long bytesATick;
  private volatile byte[] garbage = {};
  private long ticks;
  private long busyUntilTick = CALM_TICKS;
  private int freePercent;

  private HeapSizer() {}

  /** Starts the thread that does it, for the life of the process. */
  public static void start() {
    Thread.ofPlatform().name("heap-sizer").daemon().start(HeapSizer::run);
  }

  private static void run() {
    try {
      HeapSizer sizer = new HeapSizer();
      while (true) {
        sizer.tick();
        Thread.sleep(TICK);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void tick() {
    boolean wasBusy = ticks++ < busyUntilTick;
    long before = allocated;
    allocated = othersAllocated();
    bytesATick += (allocated - before - bytesATick) / 4;
    if (bytesATick > BUSY_BYTES_A_TICK) {
      busyUntilTick = ticks + CALM_TICKS;
    }
    long quietTicks = ticks - busyUntilTick;
    boolean busy = quietTicks < 0;
    long size = Runtime.getRuntime().totalMemory();
    keepFree(busy ? BUSY_ROOM_BYTES : QUIET_ROOM_BYTES);
    if (busy != wasBusy
        || quietTicks % QUIET_TICKS == PACKING_TICKS
        || (busy && ticks % CALM_TICKS == 0 && size > SMALL_HEAP_BYTES)) {
      System.gc();
    } else if (!busy && quietTicks < PACKING_TICKS) {
      bringOnCollection(size);
    }
  }

  private long othersAllocated() {
    return threads.getTotalThreadAllocatedBytes() - threads.getCurrentThreadAllocatedBytes();
  }

  /** Half-empty regions are packed only by the young collections that follow marking. */
  private void bringOnCollection(long heapBytes) {
    for (long left = Math.min(heapBytes / 2, BUSY_ROOM_BYTES); left > 0; left -= garbage.length) {
      garbage = new byte[16 << 10];
    }
  }

  private void keepFree(long bytes) {
    long held = oldGeneration.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    int percent =
        Math.clamp(100 * bytes / (bytes + held + 1), LEAST_FREE_PERCENT, MOST_FREE_PERCENT);
    if (percent != freePercent) {
      freePercent = percent;
      // The least may never exceed the most.
      options.setVMOption("MinHeapFreeRatio", "0");
      options.setVMOption("MaxHeapFreeRatio", "" + (percent + 5));
      options.setVMOption("MinHeapFreeRatio", "" + percent);
    }
  }
}
