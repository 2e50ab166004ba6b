package interisland.cluster.raft;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** The next program, which takes over a data folder once that has been converted. */
public interface Successor {
  /** The stored format of the next program. */
  int FORMAT = 5;

  /** The file that gives a data folder to the next program. */
  static Path mark(Path dataFolder) {
    return dataFolder.resolve("format-" + FORMAT);
  }

  /**
   * Converts a checkpoint into a new folder, which is durable and has been read back when the
   * future ends. The future may end on any thread. Files whose names begin like the output's may be
   * left beside it.
   */
  CompletableFuture<?> convert(Path input, Path output);

  /** Ends this program, and runs the next in its place. */
  void takeOver();
}
