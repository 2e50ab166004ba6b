package interisland.tools.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A way to start a lab's processes. */
public final class Spawner {
  /** A process that has been started, and the status that it ends with. */
  record Child(long pid, CompletableFuture<Integer> exit) {}

  private interface Way {
    Child start(LabProcess process) throws IOException;
  }

  private final Way way;

  private Spawner(Way way) {
    this.way = way;
  }

  /** Each child outlives this one, run through {@code bin/interisland} at this path. */
  public static Spawner detached(Path launcher) {
    return new Spawner(
        process -> {
          Process child = process.start(launcher);
          return new Child(child.pid(), child.onExit().thenApply(Process::exitValue));
        });
  }

  /**
   * Each process is left to a function, which takes its command line and gives its status in the
   * end.
   */
  public static Spawner through(Function<List<String>, CompletableFuture<Integer>> command) {
    return new Spawner(
        process -> {
          Files.createFile(process.log());
          return new Child(
              ProcessHandle.current().pid(),
              command.apply(List.of(process.spec().command(), process.config().toString())));
        });
  }

  Child start(LabProcess process) throws IOException {
    return way.start(process);
  }
}
