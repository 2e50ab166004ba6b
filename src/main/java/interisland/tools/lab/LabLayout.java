package interisland.tools.lab;

import static java.util.Objects.requireNonNull;

import interisland.base.time.LabClock;
import interisland.cluster.log.Member;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.Excerpts;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Channel;
import interisland.federation.plan.Plan;
import interisland.node.config.Addresses;
import interisland.node.config.FederationFile;
import interisland.node.config.Scenario;
import interisland.node.config.Scenario.Direction;
import interisland.node.site.NewParty;
import interisland.node.site.NodeFile;
import interisland.node.site.PrivateFiles;
import interisland.tools.emulator.EmulatorConfig;
import interisland.tools.lab.Sockets.Spot;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A scenario's processes with their ports and configs, of which a host writes its share. */
final class LabLayout {
  private static final Path SHARED = Path.of("..", Lab.SHARED);
  private static final String FEDERATION = "federation.toml";
  private static final String SCENARIO = "scenario.toml";
  private static final String HTTP_KEY = "http.key";

  private record Draft(LabProcess.Spec spec, Supplier<String> config) {}

  private static final int FEW_ISLANDS = 16;

  private final Scenario scenario;
  private final List<String> hubs;
  private final Blueprint blueprint;
  private final Sockets sockets;
  private final Path dataRoot;
  private final Federation federation;

  /** The sites of a fleet each have a file of their own, as `site add` would give them. */
  private final Map<String, Federation> excerpts = new HashMap<>();

  private final Map<String, Draft> drafts = new LinkedHashMap<>();
  private final Map<String, String> emulatorOf = new HashMap<>();
  private final Map<Direction, Spot> uplinks = new LinkedHashMap<>();
  private final Map<String, List<InetSocketAddress>> receivers = new HashMap<>();
  private final List<Endpoints.Node> gateways = new ArrayList<>();
  private final List<Endpoints.Node> spares = new ArrayList<>();
  private final List<Endpoints.Relay> relays = new ArrayList<>();
  private final List<String> emulators = new ArrayList<>();

  /** Each node's state goes in {@code dataRoot/NODE/data}. */
  LabLayout(Scenario scenario, Blueprint blueprint, Sockets sockets, Path dataRoot)
      throws IOException {
    this.scenario = scenario;
    this.blueprint = blueprint;
    this.sockets = sockets;
    this.dataRoot = dataRoot;
    List<Party> parties = blueprint.parties().stream().map(NewParty::entry).toList();
    federation = new Federation(parties, scenario.plan(blueprint.startMs()));
    // The islands trust each other. In a large lab, only those that can be hubs are worth listing.
    Plan plan = new Plan(federation.contacts());
    int count = scenario.islands().size();
    hubs =
        scenario.islands().stream()
            .map(Scenario.Island::name)
            .filter(name -> count > 2 && (count <= FEW_ISLANDS || !plan.isLeaf(name)))
            .toList();
    Excerpts cutter = new Excerpts(federation);
    dealDirections();
    for (Scenario.Island island : scenario.islands()) {
      Federation known =
          cutter.of(island.name(), island.replicate().stream().map(ZonePattern::of).toList());
      if (known.excerpt() != null) {
        excerpts.put(island.name(), known);
      }
      addIsland(island);
    }
    for (String relay : scenario.relays()) {
      Spot http = sockets.take(relay);
      addNode(relay, nodeFile(relay, relay, http), "", "http://" + http.named(), false);
      relays.add(new Endpoints.Relay(relay, 0, data(relay).toString(), "http://" + http.named()));
    }
    for (String emulator : blueprint.emulatorNames()) {
      addEmulator(emulator);
    }
  }

  List<LabProcess.Spec> processes() {
    return drafts.values().stream().map(Draft::spec).toList();
  }

  /** The endpoints of the lab's processes, which have no pids yet. */
  Endpoints endpoints() {
    return new Endpoints(
        gateways,
        spares,
        relays,
        emulators.getFirst(),
        emulators,
        blueprint.credentials().token(),
        blueprint.credentials().tsig(),
        blueprint.httpKey() == null ? null : blueprint.httpKey().certificate(),
        Instant.ofEpochMilli(blueprint.startMs()).toString());
  }

  /** Writes what all processes share, and these processes' configs. */
  void write(Path folder, List<LabProcess> share) throws IOException {
    Path shared = Files.createDirectories(folder.resolve(Lab.SHARED));
    for (NewParty party : blueprint.parties()) {
      PrivateFiles.replace(shared.resolve(secrets(party.entry().name())), party.secrets());
    }
    Files.writeString(shared.resolve(FEDERATION), FederationFile.format(federation));
    for (var excerpt : excerpts.entrySet()) {
      Files.writeString(
          shared.resolve(federationFile(excerpt.getKey())),
          FederationFile.format(excerpt.getValue()));
    }
    Files.copy(scenario.file(), shared.resolve(SCENARIO));
    LabClock.create(shared.resolve(Lab.CLOCK), blueprint.startMs(), scenario.speed());
    if (blueprint.httpKey() != null) {
      Files.writeString(shared.resolve(Lab.CERTIFICATE), blueprint.httpKey().certificate());
      PrivateFiles.replace(shared.resolve(HTTP_KEY), blueprint.httpKey().key());
    }
    for (LabProcess process : share) {
      Files.createDirectories(process.folder());
      writeConfig(process.name(), process.config());
    }
  }

  /** The file must be in a folder of the lab's folder, as its paths are relative. */
  Path writeConfig(String process, Path file) throws IOException {
    PrivateFiles.replace(file, requireNonNull(drafts.get(process)).config().get());
    return file;
  }

  /** One emulator carries all that goes to a party, and the parties are dealt out in turn. */
  private void dealDirections() throws IOException {
    List<String> names = blueprint.emulatorNames();
    for (Direction direction : scenario.directions()) {
      emulatorOf.putIfAbsent(direction.to(), names.get(emulatorOf.size() % names.size()));
      uplinks.put(direction, sockets.take(requireNonNull(emulatorOf.get(direction.to()))));
    }
  }

  private void addIsland(Scenario.Island island) throws IOException {
    List<Spot> peers = new ArrayList<>();
    List<Member> members = new ArrayList<>();
    for (String node : island.nodeNames()) {
      peers.add(sockets.take(node));
      members.add(new Member(node, Addresses.format(peers.getLast().reach())));
    }
    for (int i = 0; i < members.size(); i++) {
      String node = members.get(i).name();
      boolean spare = i >= island.nodes();
      List<Member> known =
          Stream.concat(members.stream().limit(island.nodes()), Stream.of(members.get(i)))
              .distinct()
              .toList();
      Spot dns = sockets.take(node);
      Spot http = sockets.take(node);
      NodeFile file =
          nodeFile(island.name(), node, http)
              .dns(dns.bind())
              .peer(peers.get(i).bind())
              .zones(island.zones(), island.replicate())
              .askHubs(hubs.stream().filter(hub -> !hub.equals(island.name())).toList())
              .members(known);
      if (blueprint.httpKey() != null) {
        file.httpTls(SHARED.resolve(Lab.CERTIFICATE), SHARED.resolve(HTTP_KEY));
      }
      String url = (blueprint.httpKey() == null ? "http://" : "https://") + http.named();
      addNode(
          node,
          file.with(island.settings()),
          i < island.cpus().size() ? island.cpus().get(i) : "",
          url,
          spare);
      (spare ? spares : gateways)
          .add(
              new Endpoints.Node(
                  node,
                  island.name(),
                  0,
                  data(node).toString(),
                  dns.named(),
                  url,
                  members.get(i).address()));
    }
  }

  private NodeFile nodeFile(String party, String node, Spot http) throws IOException {
    Spot link = sockets.take(node);
    receivers.computeIfAbsent(party, _ -> new ArrayList<>()).add(link.reach());
    Map<String, List<InetSocketAddress>> neighbours = new LinkedHashMap<>();
    uplinks.forEach(
        (direction, spot) -> {
          if (direction.from().equals(party)) {
            neighbours.put(Channel.key(direction.to(), direction.via()), List.of(spot.reach()));
          }
        });
    return new NodeFile(
            party,
            node,
            SHARED.resolve(federationFile(party)),
            SHARED.resolve(secrets(party)),
            data(node))
        .labClock(SHARED.resolve(Lab.CLOCK))
        .link(link.bind())
        .http(http.bind())
        .neighbours(neighbours);
  }

  private void addNode(String node, NodeFile file, String cpus, String url, boolean spare) {
    drafts.put(
        node,
        new Draft(
            new LabProcess.Spec(node, LabProcess.NODE, cpus, url + "/healthz", spare),
            file::toToml));
  }

  private void addEmulator(String name) throws IOException {
    Spot http = sockets.take(name);
    boolean first = emulators.isEmpty();
    emulators.add("http://" + http.named());
    List<EmulatorConfig.Link> links = new ArrayList<>();
    uplinks.forEach(
        (way, spot) -> {
          if (name.equals(emulatorOf.get(way.to()))) {
            links.add(
                new EmulatorConfig.Link(way, spot.bind(), requireNonNull(receivers.get(way.to()))));
          }
        });
    Supplier<String> config =
        () ->
            new EmulatorConfig(
                    SHARED.resolve(SCENARIO),
                    SHARED.resolve(Lab.CLOCK),
                    http.bind(),
                    endpoints().emulatorToken(),
                    first ? sockets.reserved() : List.of(),
                    links)
                .toToml();
    drafts.put(
        name,
        new Draft(
            new LabProcess.Spec(
                name, LabProcess.EMULATOR, "", emulators.getLast() + "/v1/links", false),
            config));
  }

  private Path data(String node) {
    return dataRoot.resolve(node).resolve("data");
  }

  private String federationFile(String party) {
    return excerpts.containsKey(party) ? party + "." + FEDERATION : FEDERATION;
  }

  private static String secrets(String party) {
    return party + ".secrets.toml";
  }
}
