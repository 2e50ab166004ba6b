package interisland.node.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.health.Refusal;
import interisland.base.time.ThreadLoop;
import interisland.base.udp.Exec;
import interisland.cluster.raft.Successor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The program of the package whose launcher started this one. Any thread may call. */
public final class NextProgram implements Successor {
  private static final int SHOWN_CHARACTERS = 600;
  private static final Logger LOG = LoggerFactory.getLogger(NextProgram.class);

  private final String launcher;
  private final String config;

  /**
   * Its thread was started before any had changed its priority or its cores, which are passed on.
   */
  private final Executor plainThread;

  private NextProgram(String launcher, Path config) {
    this.launcher = launcher;
    this.config = config.toString();
    plainThread = new ThreadLoop("hand-over");
  }

  /** Empty unless a later package's launcher has named itself. */
  public static Optional<Successor> of(Path config) {
    return Optional.ofNullable(System.getProperty("interisland.next"))
        .map(launcher -> new NextProgram(launcher, config));
  }

  @Override
  public CompletableFuture<?> convert(Path input, Path output) {
    return CompletableFuture.runAsync(
        () -> run(List.of(launcher, "convert", config, input.toString(), output.toString())),
        task ->
            plainThread.execute(() -> Thread.ofPlatform().name("convert").daemon().start(task)));
  }

  private static void run(List<String> command) {
    long start = System.nanoTime();
    try {
      Process converter = new ProcessBuilder(command).redirectErrorStream(true).start();
      converter.getOutputStream().close();
      String said = new String(converter.getInputStream().readAllBytes(), UTF_8).strip();
      int status = converter.onExit().join().exitValue();
      if (status != 0) {
        LOG.warn("the converter ended with status {}: {}", status, said);
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "the converter ended with status %d: %s"
                .formatted(status, said.substring(Math.max(0, said.length() - SHOWN_CHARACTERS))));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    LOG.info("converted in {} ms", (System.nanoTime() - start) / 1_000_000);
  }

  /** It returns at once. If the launcher cannot be run, the process ends with an error. */
  @Override
  public void takeOver() {
    plainThread.execute(
        () -> {
          LOG.info("handing over to {}", launcher);
          ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
          try {
            Exec.replaceWith(List.of(launcher, "node", config));
          } catch (IOException e) {
            LOG.error("cannot run {}: {}", launcher, e.getMessage());
            Runtime.getRuntime().halt(1);
          }
        });
  }
}
