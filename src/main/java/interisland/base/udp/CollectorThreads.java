package interisland.base.udp;

import java.util.List;

/**
 * The JVM's threads that work while all of ours are stopped. The compilers and RocksDB run on
 * through a pause, and would otherwise lengthen it.
 */
public final class CollectorThreads {
  private CollectorThreads() {}

  /**
   * Gives the collector's threads that exist the priority of lookups, and the workers an {@link
   * Affinity}.
   */
  public static void hasten() {
    hasten(OwnThread.all());
  }

  static void hasten(List<OwnThread> threads) {
    List<OwnThread> workers = threads.stream().filter(each -> each.isNamed("GC Thread#")).toList();
    for (int place = 0; place < workers.size(); place++) {
      ThreadPriority.LOOKUPS.grant(workers.get(place).id());
      Affinity.pin(workers.get(place).id(), place, workers.size());
    }
    grant(threads, "VM Thread", ThreadPriority.LOOKUPS);
  }

  /**
   * Lets the quick compiler keep up with the threads that clients wait for. On a busy core they
   * would starve it, and go on interpreting their code at many times the cost.
   */
  public static void hastenQuickCompiler() {
    grant(OwnThread.all(), "C1 Compiler", ThreadPriority.WRITES);
  }

  private static void grant(List<OwnThread> threads, String name, ThreadPriority priority) {
    threads.stream().filter(each -> each.isNamed(name)).forEach(each -> priority.grant(each.id()));
  }
}
