package interisland.tools.lab;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Fixed ports on named hosts. Each host numbers its own from the same first port, so that every
 * host can work out the whole layout alone.
 */
final class Hosts implements Sockets {
  static final int END_PORT = 16_384;

  private final Map<String, String> hostOf;
  private final int firstPort;
  private final boolean resolves;
  private final Map<String, Integer> taken = new HashMap<>();
  private final Map<String, InetAddress> resolved = new HashMap<>();

  /**
   * Takes the host of each process.
   *
   * @param resolves whether to look names up, which only the hosts themselves need be able to do
   */
  Hosts(Map<String, String> hostOf, int firstPort, boolean resolves) {
    this.hostOf = hostOf;
    this.firstPort = firstPort;
    this.resolves = resolves;
  }

  static boolean isLiteral(String host) {
    return host.matches("[0-9.]+");
  }

  @Override
  public Spot take(String process) throws IOException {
    String host = requireNonNull(hostOf.get(process));
    int port = firstPort + taken.merge(host, 1, Integer::sum) - 1;
    if (port >= END_PORT) {
      throw new Refusal(
          Refusal.Reason.TOO_MANY,
          host + " needs ports past " + (END_PORT - 1) + "; give more hosts");
    }
    if (!resolves) {
      InetSocketAddress named = InetSocketAddress.createUnresolved(host, port);
      return new Spot(named, named);
    }
    InetAddress address = resolve(host);
    // Loopback addresses can stand for hosts on one machine, as long as each binds only its own.
    InetAddress bind = address.isLoopbackAddress() ? address : InetAddress.ofLiteral("0.0.0.0");
    return new Spot(new InetSocketAddress(bind, port), new InetSocketAddress(address, port));
  }

  private InetAddress resolve(String host) throws IOException {
    InetAddress address = resolved.get(host);
    if (address != null) {
      return address;
    }
    address =
        Stream.of(InetAddress.getAllByName(host))
            .filter(Inet4Address.class::isInstance)
            .min(Comparator.comparing(InetAddress::isLoopbackAddress))
            .orElseThrow(() -> new UnknownHostException(host + " has no IPv4 address"));
    for (Map.Entry<String, InetAddress> other : resolved.entrySet()) {
      if (other.getValue().isLoopbackAddress() != address.isLoopbackAddress()) {
        throw new IOException(
            "here %s is %s and %s is %s, but either all hosts or none must be loopback addresses; see /etc/hosts"
                .formatted(
                    host,
                    address.getHostAddress(),
                    other.getKey(),
                    other.getValue().getHostAddress()));
      }
    }
    resolved.put(host, address);
    return address;
  }
}
