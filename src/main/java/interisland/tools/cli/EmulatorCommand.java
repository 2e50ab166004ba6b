package interisland.tools.cli;

import interisland.tools.emulator.Emulator;
import interisland.tools.emulator.EmulatorConfig;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code interisland emulator}, which a lab runs. */
@Command(name = "emulator", hidden = true, description = "Run a lab's links, or some of them.")
final class EmulatorCommand implements Callable<Integer> {
  @Parameters(paramLabel = "CONFIG")
  private Path file = Path.of("");

  @Override
  public Integer call() throws Exception {
    CompletableFuture<Throwable> fault = new CompletableFuture<>();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> fault.complete(failure));
    try (Emulator _ = new Emulator(EmulatorConfig.read(file))) {
      throw new IllegalStateException("a link has failed", fault.get());
    }
  }
}
