package interisland.external.xfr;

import interisland.dns.access.TsigKey;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An ordinary DNS server that an operator has named.
 *
 * @param host an IP address
 * @param key the TSIG key for it, as {@code algorithm:name:base64}
 */
public record Server(String host, int port, @Nullable String key) {
  public static Server of(InetSocketAddress address, @Nullable TsigKey key) {
    return new Server(
        address.getAddress().getHostAddress(),
        address.getPort(),
        key == null
            ? null
            : key.algorithm()
                + ":"
                + key.name()
                + ":"
                + Base64.getEncoder().encodeToString(key.secret()));
  }

  public InetSocketAddress socket() {
    return new InetSocketAddress(InetAddress.ofLiteral(host), port);
  }

  /** The key, with no rights on this island. */
  public Optional<TsigKey> tsig() {
    return Optional.ofNullable(key).map(text -> TsigKey.parse(text, Set.of(), List.of()));
  }

  /** The address alone, so that the key reaches no log. */
  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
