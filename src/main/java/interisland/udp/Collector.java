package interisland.udp;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's threads that work while all of ours are stopped. The compiler and RocksDB run on
 * through a pause, and would otherwise lengthen it.
 */
public final class Collector {
  private static final Logger LOG = LoggerFactory.getLogger(Collector.class);

  private Collector() {}

  /** Gives those that exist the most {@link Urgency}, and {@link Seats}. */
  public static void hasten() {
    if (Boolean.getBoolean("trial.noCollector")) {
      return;
    }
    try {
      List<Integer> workers = threadsNamed("GC Thread#");
      for (int place = 0; place < workers.size(); place++) {
        Urgency.grantMost(workers.get(place));
        Seats.give(workers.get(place), place, workers.size());
      }
      threadsNamed("VM Thread").forEach(Urgency::grantMost);
    } catch (IOException e) {
      LOG.debug("cannot list this process's threads: {}", e.getMessage());
    }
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
