package interisland.lab;

import interisland.client.ApiClient;
import interisland.config.Addresses;
import interisland.health.Refusal;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;

/**
 * The contents of {@code endpoints.json}: how to reach a lab.
 *
 * @param nodes the gateways
 * @param token may update, transfer and administer any zone of the lab, over HTTP
 * @param tsig likewise over DNS, as {@code dig -y} takes it
 * @param startsAt the mission time of the scenario's second zero
 */
public record Endpoints(
    List<Node> nodes,
    List<Relay> relays,
    String emulator,
    String token,
    String tsig,
    String startsAt) {

  /** One gateway. */
  public record Node(String name, String island, long pid, String data, String dns, String http) {
    public InetSocketAddress dnsAddress() {
      return Addresses.parse(dns);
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

  /** A client of an island's nodes, with the lab's token. */
  public ApiClient client(String island) {
    return new ApiClient(island(island).stream().map(node -> URI.create(node.http())).toList())
        .withToken(token);
  }

  public Node node(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new Refusal(Refusal.Reason.NOT_FOUND, "the lab has no gateway " + name));
  }

  Endpoints withPids(Map<String, Long> pids) {
    return new Endpoints(
        nodes.stream()
            .map(
                n ->
                    new Node(
                        n.name(),
                        n.island(),
                        pids.getOrDefault(n.name(), n.pid()),
                        n.data(),
                        n.dns(),
                        n.http()))
            .toList(),
        relays.stream()
            .map(r -> new Relay(r.name(), pids.getOrDefault(r.name(), r.pid()), r.data(), r.http()))
            .toList(),
        emulator,
        token,
        tsig,
        startsAt);
  }
}
