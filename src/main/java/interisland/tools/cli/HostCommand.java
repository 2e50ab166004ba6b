package interisland.tools.cli;

import interisland.tools.lab.Lab;
import interisland.tools.lab.Spawner;
import interisland.tools.lab.Spread;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interisland lab host}. */
@Command(
    name = "host",
    description = "Start whatever is not running of one host's share of a spread lab.")
final class HostCommand implements Callable<Integer> {
  @Parameters(paramLabel = "HOST", description = "This host, as it was given to `lab spread`.")
  private String host = "";

  @Option(
      names = "--from",
      required = true,
      paramLabel = "DIR",
      description = "The folder that `lab spread` wrote.")
  private Path spread = Path.of("");

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "This host's own folder, for configs and logs.")
  private Path folder = Path.of("");

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Where the nodes keep their state. Default: --dir.")
  private @Nullable Path data;

  @Option(
      names = "--found",
      description =
          "Begin the islands. Give it on a host's first run only, and never on a replaced host.")
  private boolean founds;

  @Option(
      names = "--zero-at",
      paramLabel = "UNIX_SECONDS",
      description =
          "When the scenario starts; the same on every host. Default: when it was spread.")
  private @Nullable Long zeroAt;

  @Option(names = "--wait", description = "Return only once this host's nodes answer.")
  private boolean waits;

  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Spread.HostOptions options =
        new Spread.HostOptions(
            host,
            data == null ? folder : data,
            founds,
            Optional.ofNullable(zeroAt).map(LabCommand::wallTime),
            waits);
    Map<String, Long> pids =
        Spread.runShare(spread, folder, options, Spawner.detached(Main.launcher()));
    boolean idle = Lab.in(folder).pids().isEmpty();
    output.result(
        pids,
        () ->
            idle
                ? "Nothing was placed on " + host + "."
                : pids.isEmpty()
                    ? "All were running."
                    : "Started " + String.join(", ", pids.keySet()) + ".");
    return 0;
  }
}
