package interisland.tools.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.Sha256;
import interisland.base.health.Refusal;
import interisland.tools.client.ApiClient;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code endpoints.json}: how to reach a lab.
 *
 * @param nodes the gateways
 * @param spares gateways that are no members of their islands, and have never been started
 * @param emulator the first of the emulators, which in most labs is the only one
 * @param token may update, transfer and administer any zone of the lab, over HTTP
 * @param tsig likewise over DNS, as {@code dig -y} takes it
 * @param certificate what to trust, as PEM text, if the gateways serve HTTP over TLS
 * @param startsAt the mission time of the scenario's second zero
 */
public record Endpoints(
    List<Node> nodes,
    List<Node> spares,
    List<Relay> relays,
    String emulator,
    List<String> emulators,
    String token,
    String tsig,
    @Nullable String certificate,
    String startsAt) {

  /**
   * One gateway.
   *
   * @param pid 0 if it runs on another host
   * @param peer where the island's other nodes reach it
   */
  public record Node(
      String name, String island, long pid, String data, String dns, String http, String peer) {
    public InetSocketAddress dnsAddress() {
      URI address = URI.create("dns://" + dns);
      return new InetSocketAddress(address.getHost(), address.getPort());
    }

    private Node withPid(Map<String, Long> pids) {
      return new Node(name, island, pids.getOrDefault(name, pid), data, dns, http, peer);
    }
  }

  /** One relay. */
  public record Relay(String name, long pid, String data, String http) {}

  public List<Node> island(String island) {
    List<Node> found = nodes.stream().filter(node -> node.island().equals(island)).toList();
    if (found.isEmpty()) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, "the lab has no island " + island);
    }
    return found;
  }

  public Node node(String name) {
    return Stream.concat(nodes.stream(), spares.stream())
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new Refusal(Refusal.Reason.NOT_FOUND, "the lab has no gateway " + name));
  }

  /** A client of an island's nodes, with the lab's token. */
  public ApiClient client(String island) {
    return clientOf(island(island).stream().map(Node::http).toList()).withToken(token);
  }

  /** A client that trusts the lab's certificate, and sends no token. */
  public ApiClient clientOf(List<String> urls) {
    ApiClient client = new ApiClient(urls.stream().map(URI::create).toList());
    return certificate == null ? client : client.trusting(certificate);
  }

  /** Emulators speak no TLS, so they are shown a hash, which gives no right on a gateway. */
  String emulatorToken() {
    return HexFormat.of().formatHex(Sha256.of(token.getBytes(UTF_8)));
  }

  /** A spare that has been started is a spare no longer. */
  Endpoints withPids(Map<String, Long> pids) {
    Predicate<Node> started = spare -> pids.containsKey(spare.name());
    return new Endpoints(
        Stream.concat(nodes.stream(), spares.stream().filter(started))
            .map(node -> node.withPid(pids))
            .toList(),
        spares.stream().filter(started.negate()).toList(),
        relays.stream()
            .map(r -> new Relay(r.name(), pids.getOrDefault(r.name(), r.pid()), r.data(), r.http()))
            .toList(),
        emulator,
        emulators,
        token,
        tsig,
        certificate,
        startsAt);
  }
}
