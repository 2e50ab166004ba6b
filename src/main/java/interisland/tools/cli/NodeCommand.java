package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.base.log.QueuedLog;
import interisland.node.Founder;
import interisland.node.GatewayProcess;
import interisland.node.config.Addresses;
import interisland.node.config.NodeConfig;
import interisland.node.convert.Launcher;
import interisland.node.recovery.NewSiteMark;
import interisland.node.relay.RelayProcess;
import java.io.IOException;
import java.net.BindException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interisland node}. */
@Command(name = "node", description = "Run one gateway or relay.")
final class NodeCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);

  @Parameters(paramLabel = "CONFIG")
  private Path file = Path.of("");

  @Option(
      names = "--form",
      description =
          "First form a new island of one gateway, if the mark that `init` or `site add` left is still there.")
  private boolean form;

  @Override
  public Integer call() throws IOException {
    if (form) {
      formIfNew(NodeConfig.read(file));
    }
    return run(file);
  }

  private static void formIfNew(NodeConfig config) {
    if (config.gateway().filter(own -> own.members().size() == 1).isEmpty()) {
      throw Refusal.invalid(
          "--form is for an island of one gateway; others use `interisland form`");
    }
    if (NewSiteMark.exists(config)) {
      var _ = Founder.form(config, OptionalLong.empty(), 0, false);
    }
  }

  static int run(Path file) throws IOException {
    NodeConfig config = NodeConfig.read(file);
    Optional<Launcher> owner = Launcher.earlierRunnerOf(config.data());
    if (owner.isPresent()) {
      return Main.handOverTo(owner.get());
    }
    QueuedLog.install();
    config
        .unaddressedNeighbours()
        .forEach(name -> LOG.warn("[neighbours] has no address for {}", name));
    try {
      if (config.gateway().isPresent()) {
        GatewayProcess.run(config);
      } else {
        RelayProcess.run(config);
      }
    } catch (BindException e) {
      throw new IOException(
          "cannot listen: %s. Is the node running already, or is one of these not for it to use? %s"
              .formatted(e.getMessage(), ports(config)),
          e);
    } finally {
      QueuedLog.finish();
    }
    return 0;
  }

  private static String ports(NodeConfig config) {
    return config
            .gateway()
            .map(
                own ->
                    "dns %s, http %s, peer %s, "
                        .formatted(
                            Addresses.format(own.dns()),
                            Addresses.format(own.http()),
                            Addresses.format(own.peer())))
            .orElse("")
        + "link "
        + Addresses.format(config.link());
  }
}
