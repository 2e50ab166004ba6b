package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.node.site.Site;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The ports of a new site's nodes. */
final class PortOptions {
  @Option(names = "--dns-port", paramLabel = "PORT", description = "Default: ${DEFAULT-VALUE}.")
  private int dnsPort = 53;

  @Option(names = "--http-port", paramLabel = "PORT", description = "Default: ${DEFAULT-VALUE}.")
  private int httpPort = Site.HTTP_PORT;

  @Option(names = "--peer-port", paramLabel = "PORT", description = "Default: ${DEFAULT-VALUE}.")
  private int peerPort = 7053;

  @Option(names = "--link-port", paramLabel = "PORT", description = "Default: ${DEFAULT-VALUE}.")
  private int linkPort = 4556;

  Site.PortNumbers numbers() {
    if (!IntStream.of(dnsPort, httpPort, peerPort, linkPort)
        .allMatch(port -> port > 0 && port <= 0xffff)) {
      throw Refusal.invalid("a port must be from 1 to 65535");
    }
    return new Site.PortNumbers(dnsPort, httpPort, peerPort, linkPort);
  }
}
