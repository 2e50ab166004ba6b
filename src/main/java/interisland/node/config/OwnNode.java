package interisland.node.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;

/** How a command reaches the node on its own machine. */
public record OwnNode(URI url, Optional<Path> certificate) {
  /** Reads no more than it needs, so that a node with a fault elsewhere in its files is found. */
  public static OwnNode read(Path config) {
    return Section.readPart(
        config,
        top -> {
          InetSocketAddress http = top.key("http").address();
          if (http.getAddress().isAnyLocalAddress()) {
            http = new InetSocketAddress(InetAddress.getLoopbackAddress(), http.getPort());
          }
          Optional<Path> certificate =
              top.optional("http_tls").map(value -> value.table(GatewayConfig::tls).certificate());
          return new OwnNode(
              URI.create(
                  (certificate.isPresent() ? "https://" : "http://") + Addresses.format(http)),
              certificate);
        });
  }
}
