package interisland.lab;

import static java.util.Objects.requireNonNull;

import interisland.config.Addresses;
import interisland.config.FederationFile;
import interisland.config.Scenario;
import interisland.config.Scenario.Direction;
import interisland.consensus.Member;
import interisland.emulator.EmulatorConfig;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.site.Credentials;
import interisland.site.NewParty;
import interisland.site.NodeFile;
import interisland.site.PrivateFiles;
import interisland.time.LabClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a scenario's processes their ports, and writes their configs and keys in a lab's folder.
 */
final class Layout {
  private static final Path SHARED = Path.of("..", Lab.SHARED);

  private final Scenario scenario;
  private final Path folder;
  private final Ports ports;
  private final SecureRandom random = new SecureRandom();
  private final Credentials credentials = Credentials.generate("lab", random);
  private final List<Party> parties = new ArrayList<>();
  private final Map<Direction, InetSocketAddress> uplinks = new LinkedHashMap<>();
  private final Map<String, List<InetSocketAddress>> receivers = new HashMap<>();
  private final List<LabProcess.Spec> processes = new ArrayList<>();
  private final List<Endpoints.Node> gateways = new ArrayList<>();
  private final List<Endpoints.Relay> relays = new ArrayList<>();

  /** What was laid out. The endpoints have no pids yet. */
  record Result(List<LabProcess.Spec> processes, Endpoints endpoints) {}

  Layout(Scenario scenario, Path folder, Ports ports) {
    this.scenario = scenario;
    this.folder = folder;
    this.ports = ports;
  }

  /** The names of everything that {@link #write} makes in the lab's folder. */
  static List<String> entries(Scenario scenario) {
    List<String> names = new ArrayList<>(List.of(Lab.SHARED, Lab.EMULATOR));
    names.addAll(scenario.relays());
    scenario.islands().forEach(island -> names.addAll(island.nodeNames()));
    return names;
  }

  Result write(long startMs) throws IOException {
    for (String name : entries(scenario)) {
      Files.createDirectories(folder.resolve(name));
    }
    for (Direction direction : scenario.directions()) {
      uplinks.put(direction, ports.next());
    }
    for (Scenario.Island island : scenario.islands()) {
      writeIsland(island);
    }
    for (String relay : scenario.relays()) {
      writeRelay(relay);
    }
    Path shared = folder.resolve(Lab.SHARED);
    Files.writeString(
        shared.resolve("federation.toml"),
        FederationFile.format(new Federation(parties, scenario.plan(startMs))));
    LabClock.create(shared.resolve(Lab.CLOCK), startMs, scenario.speed());
    String emulator = writeEmulator();
    return new Result(
        processes,
        new Endpoints(
            gateways,
            relays,
            emulator,
            credentials.token(),
            credentials.tsig(),
            Instant.ofEpochMilli(startMs).toString()));
  }

  private void writeIsland(Scenario.Island island) throws IOException {
    writeParty(
        NewParty.island(
            island.name(), parties.size() + 1L, island.suffixes(), credentials, random));
    List<Member> members = new ArrayList<>();
    for (String node : island.nodeNames()) {
      members.add(new Member(node, Addresses.format(ports.next())));
    }
    for (int i = 0; i < members.size(); i++) {
      String node = members.get(i).name();
      InetSocketAddress dns = ports.next();
      InetSocketAddress http = ports.next();
      writeNode(
          node,
          nodeFile(island.name(), node, http)
              .dns(dns)
              .zones(island.zones(), island.replicate())
              .members(members)
              .with(island.settings()),
          island.cpus().isEmpty() ? "" : island.cpus().get(i),
          http);
      gateways.add(
          new Endpoints.Node(node, island.name(), 0, data(node), Addresses.format(dns), url(http)));
    }
  }

  private void writeRelay(String name) throws IOException {
    writeParty(NewParty.relay(name, parties.size() + 1L, random));
    InetSocketAddress http = ports.next();
    writeNode(name, nodeFile(name, name, http), "", http);
    relays.add(new Endpoints.Relay(name, 0, data(name), url(http)));
  }

  private void writeParty(NewParty party) throws IOException {
    parties.add(party.entry());
    PrivateFiles.replace(
        folder.resolve(Lab.SHARED).resolve(secrets(party.entry().name())), party.secrets());
  }

  private NodeFile nodeFile(String party, String node, InetSocketAddress http) throws IOException {
    InetSocketAddress link = ports.next();
    receivers.computeIfAbsent(party, _ -> new ArrayList<>()).add(link);
    Map<String, List<InetSocketAddress>> neighbours = new LinkedHashMap<>();
    uplinks.forEach(
        (direction, address) -> {
          if (direction.from().equals(party)) {
            neighbours.put(direction.to(), List.of(address));
          }
        });
    return new NodeFile(
            party,
            node,
            SHARED.resolve("federation.toml"),
            SHARED.resolve(secrets(party)),
            Path.of("data"))
        .labClock(SHARED.resolve(Lab.CLOCK))
        .link(link)
        .http(http)
        .neighbours(neighbours);
  }

  private void writeNode(String node, NodeFile file, String cpus, InetSocketAddress http)
      throws IOException {
    Files.writeString(
        add(new LabProcess.Spec(node, "node", cpus, url(http) + "/healthz")), file.toToml());
  }

  private String writeEmulator() throws IOException {
    InetSocketAddress http = ports.next();
    Path config = add(new LabProcess.Spec(Lab.EMULATOR, "emulator", "", url(http) + "/v1/links"));
    Path copy = Files.copy(scenario.file(), config.resolveSibling("scenario.toml"));
    List<EmulatorConfig.Link> links = new ArrayList<>();
    uplinks.forEach(
        (direction, address) ->
            links.add(
                new EmulatorConfig.Link(
                    direction.from(),
                    direction.to(),
                    address,
                    requireNonNull(receivers.get(direction.to())))));
    PrivateFiles.replace(
        config,
        new EmulatorConfig(
                copy.getFileName(),
                SHARED.resolve(Lab.CLOCK),
                http,
                credentials.token(),
                ports.reserved(),
                links)
            .toToml());
    return url(http);
  }

  /** Records a process, and returns where its config goes. */
  private Path add(LabProcess.Spec spec) {
    processes.add(spec);
    return new LabProcess(spec, folder.resolve(spec.name())).config();
  }

  private String data(String node) {
    return folder.resolve(node).resolve("data").toString();
  }

  private static String secrets(String party) {
    return party + ".secrets.toml";
  }

  private static String url(InetSocketAddress address) {
    return "http://" + Addresses.format(address);
  }
}
