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
 * @param host an IP address as Java writes it. It may name an interface that a machine lacks, so
 *     only a {@link Dialer} parses it
 * @param key the TSIG key for it, as {@code algorithm:name:base64}
 */
public record Server(String host, int port, @Nullable String key) {
  public static Server of(InetSocketAddress address, @Nullable TsigKey key) {
    return new Server(address.getAddress().getHostAddress(), address.getPort(), text(key));
  }

  Server withKey(@Nullable TsigKey other) {
    return new Server(host, port, text(other));
  }

  boolean hasAddressOf(Server other) {
    return host.equals(other.host) && port == other.port;
  }

  /** Whether a packet's source is this server's host, on whichever interface it came. */
  boolean isAt(InetAddress source) {
    return withoutScope(host).equals(withoutScope(source.getHostAddress()));
  }

  private static String withoutScope(String address) {
    return address.split("%", -1)[0];
  }

  private static @Nullable String text(@Nullable TsigKey key) {
    return key == null
        ? null
        : key.algorithm()
            + ":"
            + key.name()
            + ":"
            + Base64.getEncoder().encodeToString(key.secret());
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
