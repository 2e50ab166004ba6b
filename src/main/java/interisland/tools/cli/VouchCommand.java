package interisland.tools.cli;

import interisland.node.config.NodeConfig;
import interisland.node.convert.Launcher;
import interisland.node.recovery.StoppedNode;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interisland vouch}. */
@Command(
    name = "vouch",
    description = {
      "Accept a stopped gateway's data folder after moving it.",
      "Only for its latest folder: an older copy can lose saved updates."
    })
final class VouchCommand implements Callable<Integer> {
  @Parameters(paramLabel = "CONFIG")
  private Path file = Path.of("");

  @Option(
      names = "--accept-loss",
      description = "Accept a damaged ticket journal too. Its newest tickets may be lost.")
  private boolean acceptLoss;

  @Mixin private final Output output = new Output();

  @Override
  public Integer call() {
    NodeConfig config = NodeConfig.read(file);
    Optional<Launcher> owner = Launcher.earlierOwnerOf(config.data());
    if (owner.isPresent()) {
      return Main.handOverTo(owner.get());
    }
    try (StoppedNode node = new StoppedNode(config)) {
      node.vouch(acceptLoss);
    }
    output.result(
        new TreeMap<>(Map.of("node", config.node(), "data", config.data().toString())),
        () ->
            "%s is sound, and %s will take it as its latest state. Delete any other copy."
                .formatted(config.data(), config.node()));
    return 0;
  }
}
