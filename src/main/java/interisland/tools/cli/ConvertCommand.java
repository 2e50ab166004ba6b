package interisland.tools.cli;

import interisland.node.config.NodeConfig;
import interisland.node.convert.Converter;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code interisland convert}, which a node of the last 0.4 runs during its switch. */
@Command(
    name = "convert",
    hidden = true,
    description = "Convert a gateway's checkpoint, or a relay's store, from format 4.")
final class ConvertCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "CONFIG")
  private Path file = Path.of("");

  @Parameters(index = "1", paramLabel = "IN")
  private Path in = Path.of("");

  @Parameters(index = "2", paramLabel = "OUT")
  private Path out = Path.of("");

  @Override
  public void run() {
    NodeConfig config = NodeConfig.read(file);
    if (config.gateway().isPresent()) {
      Converter.island(config.party().name(), in, out);
    } else {
      Converter.relay(in, out);
    }
  }
}
