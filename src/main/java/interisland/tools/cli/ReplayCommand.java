package interisland.tools.cli;

import interisland.base.codec.Cbor;
import interisland.node.config.NodeConfig;
import interisland.node.gateway.Restoration;
import interisland.node.recovery.StoppedNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code interisland replay}, which a later version's {@code salvage} runs on this one's log. */
@Command(
    name = "replay",
    hidden = true,
    description = "Apply a stopped gateway's log up to any switch, and describe the result.")
final class ReplayCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "CONFIG")
  private Path file = Path.of("");

  @Parameters(index = "1", paramLabel = "OUT")
  private Path out = Path.of("");

  @Override
  public Integer call() throws IOException {
    NodeConfig config = NodeConfig.read(file);
    Restoration.Salvaged earlier = StoppedNode.replayEarlierFormat(config);
    try (StoppedNode node = new StoppedNode(config)) {
      Files.write(out, Cbor.encode(node.salvage(earlier)));
    }
    return 0;
  }
}
