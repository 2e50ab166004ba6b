package interisland.tools.cli;

import interisland.base.time.LabClock;
import interisland.node.config.Scenario;
import interisland.tools.lab.FederationSketch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code interisland lab generate}. */
@Command(
    name = "generate",
    showDefaultValues = true,
    description = "Write the scenario of a large federation, with its zones.")
final class GenerateCommand implements Callable<Integer> {
  private static final int MAX_ISLANDS = 20_000;
  private static final int MAX_NAMES = 1 << 24;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where to write.")
  private Path folder = Path.of("");

  @Option(names = "--islands", paramLabel = "N", description = "Earth, hubs and outposts together.")
  private int islands = 10;

  @Option(names = "--nodes", paramLabel = "N", description = "Gateways an island.")
  private int nodes = 3;

  @Option(names = "--earth-names", paramLabel = "N", description = "Hosts in Earth's zone.")
  private int earthNames = 10_000;

  @Option(names = "--names", paramLabel = "N", description = "Hosts in each other zone.")
  private int names = 100;

  @Option(names = "--loss", paramLabel = "SHARE", description = "Datagrams lost on every link.")
  private double loss = 0.01;

  @Option(names = "--dead", paramLabel = "SHARE", description = "Hubs that lose a relay for days.")
  private double dead = 0.25;

  @Option(names = "--speed", paramLabel = "N", description = "Mission seconds per real second.")
  private double speed = 60;

  @Option(names = "--seed", paramLabel = "N", description = "The same seed gives the same files.")
  private long seed = 1;

  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    LabCommand.requireWithin("--islands", islands, 2, MAX_ISLANDS);
    LabCommand.requireWithin("--nodes", nodes, 1, Scenario.MAX_NODES);
    LabCommand.requireWithin("--earth-names", earthNames, 0, MAX_NAMES);
    LabCommand.requireWithin("--names", names, 0, MAX_NAMES);
    LabCommand.requireWithin("--loss", loss, 0, 1);
    LabCommand.requireWithin("--dead", dead, 0, 1);
    LabCommand.requireWithin("--speed", speed, Scenario.MIN_SPEED, LabClock.MAX_SPEED);
    FederationSketch sketch =
        new FederationSketch(islands, nodes, earthNames, names, loss, dead, speed, seed);
    Path file = sketch.write(folder);
    output.result(
        Map.of("scenario", file.toString(), "hubs", sketch.hubs(), "processes", sketch.processes()),
        () ->
            "Wrote %s: %d islands (%d of them hubs), %d gateways and relays."
                .formatted(file, islands, sketch.hubs(), sketch.processes()));
    return 0;
  }
}
