package interisland.external.xfr;

import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.base.health.Refusal;
import interisland.dns.access.TsigKey;
import java.net.Inet6Address;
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
 * @param second the address to {@linkplain Failover fail over} to, with the same key
 */
public record Server(
    String host,
    int port,
    @Nullable String key,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Server second) {
  public Server(String host, int port, @Nullable String key) {
    this(host, port, key, null);
  }

  /** A server with one address or two. */
  public static Server of(List<InetSocketAddress> addresses, @Nullable TsigKey key) {
    if (addresses.size() > 2
        || addresses.stream().map(each -> of(each, key)).distinct().count() < addresses.size()) {
      throw Refusal.invalid("give one address, or two different ones with a comma between them");
    }
    Server first = of(addresses.getFirst(), key);
    return addresses.size() == 1
        ? first
        : new Server(first.host, first.port, first.key, of(addresses.getLast(), key));
  }

  public static Server of(InetSocketAddress address, @Nullable TsigKey key) {
    return new Server(address.getAddress().getHostAddress(), address.getPort(), text(key));
  }

  Server first() {
    return new Server(host, port, key);
  }

  /** This address, with another to fail over to. */
  Server before(Server other) {
    return new Server(host, port, key, other);
  }

  Server withKey(@Nullable TsigKey other) {
    return new Server(host, port, text(other));
  }

  boolean hasAddressOf(Server other) {
    return toString().equals(other.toString());
  }

  /**
   * Whether a packet's source is this server's host. A link-local source has the scope of the link
   * that it came by, and on another link the same address is another machine's.
   */
  boolean isAt(InetAddress source) {
    String from = source.getHostAddress();
    int scope = source instanceof Inet6Address ipv6 ? ipv6.getScopeId() : 0;
    boolean here =
        scope == 0
            ? withoutScope(host).equals(withoutScope(from))
            : host.equals(from) || host.equals(withoutScope(from) + "%" + scope);
    return here || (second != null && second.isAt(source));
  }

  /** Whether the address is link-local, and does not say on which link. */
  boolean lacksLink() {
    return host.matches("fe[89ab].:[^%]*");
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
    return (host.contains(":") ? "[" + host + "]" : host)
        + ":"
        + port
        + (second == null ? "" : "," + second);
  }
}
