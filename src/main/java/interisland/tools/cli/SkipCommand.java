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

/** {@code interisland skip}. */
@Command(
    name = "skip",
    description = {
      "Have a stopped gateway give up one log entry that it cannot get past.",
      "Run it for every gateway. The changes in that entry are lost."
    })
final class SkipCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "CONFIG")
  private Path file = Path.of("");

  @Parameters(index = "1", paramLabel = "POSITION", description = "The entry's place in the log.")
  private long position;

  @Option(names = "--cancel", description = "Take back the order for this entry.")
  private boolean cancel;

  /** Only the last 0.5 reads it. */
  @Option(
      names = "--force",
      description = "On data of 0.5, give the order even if a start would lose later changes too.")
  boolean force;

  @Mixin private final Output output = new Output();

  @Override
  public Integer call() {
    NodeConfig config = NodeConfig.read(file);
    Optional<Launcher> owner = Launcher.earlierOwnerOf(config.data());
    if (owner.isPresent()) {
      return Main.handOverTo(owner.get());
    }
    try (StoppedNode node = new StoppedNode(config)) {
      if (cancel) {
        node.cancelSkip(position);
      } else {
        node.skip(position);
      }
    }
    output.result(
        new TreeMap<>(Map.of("node", config.node(), "position", position)),
        () ->
            cancel
                ? "%s will not ask to skip entry %d.".formatted(config.node(), position)
                : "%s will ask its island to skip entry %d. Do the same for the others, and start them."
                    .formatted(config.node(), position));
    return 0;
  }
}
