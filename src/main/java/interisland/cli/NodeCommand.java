package interisland.cli;

import interisland.config.NodeConfig;
import interisland.node.GatewayProcess;
import interisland.relay.RelayProcess;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code interisland node}. */
@Command(name = "node", description = "Run one gateway or relay.")
final class NodeCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);

  @Parameters(paramLabel = "CONFIG")
  private Path file = Path.of("");

  @Override
  public Integer call() throws Exception {
    NodeConfig config = NodeConfig.read(file);
    config
        .unaddressedNeighbours()
        .forEach(name -> LOG.warn("[neighbours] has no address for {}", name));
    if (config.gateway().isPresent()) {
      GatewayProcess.run(config);
    } else {
      RelayProcess.run(config);
    }
    return 0;
  }
}
