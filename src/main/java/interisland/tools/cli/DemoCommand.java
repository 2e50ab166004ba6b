package interisland.tools.cli;

import interisland.base.store.Folders;
import interisland.node.config.Scenario;
import interisland.tools.demo.DemoTour;
import interisland.tools.lab.Lab;
import interisland.tools.lab.LabStarter;
import interisland.tools.lab.Spawner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code interisland demo}. */
@Command(
    name = "demo",
    description = "Start Earth, Tharsis, Luna and an orbiter, and walk through a blackout.")
final class DemoCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Keep the lab's files here. Default: a temporary folder.")
  private @Nullable Path kept;

  @Option(names = "--exit", description = "Stop after the walk, rather than stay up.")
  private boolean exits;

  private volatile boolean stopping;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = Scenario.read(Main.home().resolve("examples/demo/scenario.toml"));
    Path folder = kept == null ? Files.createTempDirectory("interisland-demo-") : kept;
    CountDownLatch cleaned = new CountDownLatch(1);
    Thread walker = Thread.currentThread();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> interruptAndWait(walker, cleaned)));
    boolean failed = true;
    try {
      System.out.println(
          "Starting three islands of three gateways each, an orbiter and the link emulator...");
      Lab lab = LabStarter.up(scenario, folder, 1, Spawner.detached(Main.launcher()), _ -> {});
      try {
        new DemoTour(lab, scenario, Main.launcher(), System.out).run();
        if (!exits) {
          System.out.println("Press Ctrl-C to stop everything.");
          // `lab down` ends the demo too.
          while (lab.pids().values().stream().anyMatch(Optional::isPresent)) {
            Thread.sleep(Duration.ofMillis(500));
          }
        }
      } finally {
        // An interrupt that is still pending would cut the clean-up short.
        Thread.interrupted();
        lab.down();
      }
      failed = false;
    } catch (IOException | InterruptedException e) {
      if (!stopping) {
        throw e;
      }
      failed = false;
    } finally {
      finish(folder, failed, cleaned);
    }
    return 0;
  }

  private void finish(Path folder, boolean failed, CountDownLatch cleaned) {
    try {
      if (kept == null && !failed) {
        Folders.delete(folder);
      }
      System.out.println(
          kept == null && !failed ? "\nStopped." : "\nStopped. The logs are in " + folder);
    } finally {
      cleaned.countDown();
    }
  }

  /** Ctrl-C ends the walk wherever it is, and the JVM stays until the lab is down. */
  private void interruptAndWait(Thread walker, CountDownLatch cleaned) {
    stopping = true;
    walker.interrupt();
    try {
      cleaned.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
