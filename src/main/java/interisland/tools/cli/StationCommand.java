package interisland.tools.cli;

import interisland.base.log.QueuedLog;
import interisland.node.Station;
import interisland.node.config.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code interisland station}. */
@Command(name = "station", description = "Repeat a neighbour's bundles to all of our gateways.")
final class StationCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(StationCommand.class);

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "IP:PORT",
      description = "What the gateways and the neighbour list for each other.")
  private String listen = "";

  @Option(
      names = "--neighbour",
      required = true,
      paramLabel = "IP:PORT",
      description = "The other end: a relay, a lone gateway or a station.")
  private String neighbour = "";

  @Option(
      names = "--gateways",
      required = true,
      split = ",",
      paramLabel = "IP:PORT",
      description = "Each gateway's link address.")
  private List<String> gateways = List.of();

  @Override
  public Integer call() throws IOException {
    List<InetSocketAddress> all = gateways.stream().map(Addresses::parse).toList();
    try (var station = new Station(Addresses.parse(listen), Addresses.parse(neighbour), all)) {
      QueuedLog.install();
      LOG.info("the station on {} joins {} to {}", listen, neighbour, gateways);
      station.run();
    }
    return 0;
  }
}
