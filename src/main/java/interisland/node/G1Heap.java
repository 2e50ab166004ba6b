package interisland.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/** This process's heap. The launcher makes an explicit collection concurrent. */
final class G1Heap implements Heap {
  private static final int SLACK_PERCENT = 3;

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final List<MemoryPoolMXBean> survivorsAndOld =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
          .toList();
  private volatile byte[] garbage = {};
  private int freePercent;

  @Override
  public long size() {
    return Runtime.getRuntime().totalMemory();
  }

  @Override
  public long held() {
    return survivorsAndOld.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
  }

  @Override
  public long allocated() {
    return threads.getTotalThreadAllocatedBytes() - threads.getCurrentThreadAllocatedBytes();
  }

  @Override
  public void keepFree(int percent) {
    if (percent != freePercent) {
      freePercent = percent;
      // The least may never exceed the most.
      options.setVMOption("MinHeapFreeRatio", "0");
      options.setVMOption("MaxHeapFreeRatio", "" + (percent + SLACK_PERCENT));
      options.setVMOption("MinHeapFreeRatio", "" + percent);
    }
  }

  @Override
  public void mark() {
    System.gc();
  }

  @Override
  public void waste(long bytes) {
    for (long left = bytes; left > 0; left -= garbage.length) {
      garbage = new byte[16 << 10];
    }
  }
}
