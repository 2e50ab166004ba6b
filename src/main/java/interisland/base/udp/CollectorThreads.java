package interisland.base.udp;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's threads that work while all of ours are stopped. The compilers and RocksDB run on
 * through a pause, and would otherwise lengthen it.
 */
public final class CollectorThreads {
  private static final Logger LOG = LoggerFactory.getLogger(CollectorThreads.class);

  private CollectorThreads() {}

  /**
   * Gives the collector's threads that exist the priority of lookups, and the workers an {@link
   * Affinity}.
   */
  public static void hasten() {
    try {
      List<Integer> workers = threadsNamed("GC Thread#");
      for (int place = 0; place < workers.size(); place++) {
        ThreadPriority.LOOKUPS.grant(workers.get(place));
        Affinity.pin(workers.get(place), place, workers.size());
      }
      threadsNamed("VM Thread").forEach(ThreadPriority.LOOKUPS::grant);
    } catch (IOException e) {
      LOG.debug("cannot list this process's threads: {}", e.getMessage());
    }
  }

  /**
   * Lets the quick compiler keep up with the threads that clients wait for. On a busy core they
   * would starve it, and go on interpreting their code at many times the cost.
   */
  public static void hastenQuickCompiler() throws IOException {
    threadsNamed("C1 Compiler").forEach(ThreadPriority.WRITES::grant);
  }

  private static List<Integer> threadsNamed(String prefix) throws IOException {
    List<Integer> found = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (nameOf(thread).startsWith(prefix)) {
          found.add(Integer.valueOf(thread.getFileName().toString()));
        }
      }
    }
    return found;
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException ended) {
      return "";
    }
  }
}
