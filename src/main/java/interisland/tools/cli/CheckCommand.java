package interisland.tools.cli;

import static interisland.tools.client.Wording.count;
import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.base.time.SystemClock;
import interisland.base.udp.XdpPort;
import interisland.cluster.peer.PeerCredentials;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import interisland.node.TlsPorts;
import interisland.node.admin.CertificateExpiry;
import interisland.node.config.FederationFile;
import interisland.node.config.GatewayConfig;
import interisland.node.config.NodeConfig;
import interisland.node.config.PeerReach;
import interisland.node.config.PlanFile;
import interisland.node.config.Scenario;
import interisland.node.config.Secrets;
import interisland.node.config.Section;
import interisland.node.config.ZoneSource;
import interisland.node.convert.Launcher;
import interisland.node.recovery.NewSiteMark;
import interisland.zone.Zone;
import interisland.zone.file.ZoneFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interisland check}. */
@Command(
    name = "check",
    description = "Check configs, scenarios, federation files (plans) and zone files.")
final class CheckCommand implements Callable<Integer> {
  /** Each costs a search of the plan, and a headquarters may have thousands. */
  private static final int ISLANDS_TRIED = 32;

  /** The verdict on one file: what it holds, or its first fault. */
  record Report(String file, boolean ok, String message, List<String> warnings) {}

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "A *.toml file, an ION or HDTN plan, a zone file, or a folder of *.zone.")
  private List<Path> files = new ArrayList<>();

  @Option(names = "--start", paramLabel = "TIME", description = PlanCommand.START)
  private @Nullable Instant start;

  @Option(names = "--origin", paramLabel = "ZONE", description = ZoneCommands.ORIGIN)
  private @Nullable Name origin;

  @Mixin private final Output output = new Output();

  @Override
  public Integer call() {
    List<Report> reports = files.stream().map(this::check).toList();
    output.result(
        reports,
        () -> reports.stream().map(CheckCommand::describe).collect(Collectors.joining("\n")));
    return reports.stream().allMatch(Report::ok) ? 0 : Main.FAILED;
  }

  private static String describe(Report report) {
    return (report.ok() ? report.file() + ": ok: " : "")
        + report.message()
        + report.warnings().stream()
            .map(text -> "\n" + report.file() + ": warning: " + text)
            .collect(Collectors.joining());
  }

  private Report check(Path file) {
    List<String> warnings = new ArrayList<>();
    try {
      boolean isToml = file.toString().toLowerCase(Locale.ROOT).endsWith(".toml");
      return new Report(
          file.toString(),
          true,
          isToml
              ? toml(file, warnings)
              : PlanFile.isForeign(file) ? plan(file, warnings) : zones(file, warnings),
          warnings);
    } catch (Refusal fault) {
      return new Report(
          file.toString(),
          false,
          fault.getMessage().startsWith(file.toString())
              ? fault.getMessage()
              : file + ": " + fault.getMessage(),
          List.of());
    }
  }

  private String toml(Path file, List<String> warnings) {
    Set<String> keys = Section.topKeys(file);
    if (keys.contains("party") || keys.contains("node")) {
      return node(NodeConfig.read(file), warnings);
    }
    if (keys.contains("parties")) {
      Federation federation = FederationFile.read(file, warnings);
      List<String> islands =
          federation.parties().stream()
              .filter(p -> p.kind() == Party.Kind.ISLAND)
              .map(Party::name)
              .toList();
      warnOfNoRoute(islands, federation.contacts(), new SystemClock().now(), warnings);
      return "a federation of %s and %s"
          .formatted(
              count(federation.parties().size(), "party"),
              count(federation.contacts().size(), "contact"));
    }
    if (!keys.contains("islands") && (keys.contains("contacts") || keys.contains("plans"))) {
      return plan(file, warnings);
    }
    if (keys.contains("party_keys")) {
      Secrets.read(file).island().ifPresent(island -> island.peerTls().context());
      return "a party's secrets";
    }
    return scenario(Scenario.read(file), warnings);
  }

  private String plan(Path file, List<String> warnings) {
    PlanFile plan =
        PlanFile.read(
            file, new PlanFile.Context(null, start == null ? null : start.toEpochMilli()));
    warnings.addAll(plan.warnings());
    return "a plan in %s's format, of %s"
        .formatted(plan.format(), count(plan.contacts().size(), "contact"));
  }

  /** Suggests a wait that covers each island which the plan brings near enough. */
  private static void suggestWait(NodeConfig config, List<String> warnings) {
    Routes routes = new Routes(config.federation().contacts());
    String self = config.party().name();
    long now = config.clock().now();
    config.federation().parties().stream()
        .filter(party -> party.kind() == Party.Kind.ISLAND && !party.name().equals(self))
        .limit(ISLANDS_TRIED)
        .flatMapToLong(
            party ->
                routes.arrival(self, party.name(), now).stream()
                    .flatMap(
                        open ->
                            routes.roundTrip(self, party.name(), open).stream()
                                .map(back -> back - open)))
        .map(roundTripMs -> Math.ceilDiv(roundTripMs, 1000) + 1)
        .filter(seconds -> seconds <= GatewayConfig.MAX_WAIT_FOR_REPLY_S)
        .max()
        .ifPresent(
            seconds ->
                warnings.add(
                    "the plan has a short link, yet a host's first try for a new name gets only a ticket. To answer it, set wait_for_reply_s = "
                        + seconds));
  }

  /** A config may be checked on another machine, and by another user, than will run it. */
  private static void warnOfXdp(String name, GatewayConfig gateway, List<String> warnings) {
    warnings.add("xdp_interface needs " + XdpPort.NEEDS);
    warnings.add(
        "xdp_interface takes UDP queries from %s round the host's firewall; only lookup_networks limits who may ask"
            .formatted(name));
    try {
      XdpPort.check(name, gateway.dns());
    } catch (IOException e) {
      warnings.add("xdp_interface would stop the gateway from starting here: " + e.getMessage());
    }
  }

  /** Until the switch an earlier program runs the node, and that knows fewer keys. */
  private static void askEarlierProgram(Launcher program, NodeConfig config) {
    try {
      program.run("check", config.file().toString());
    } catch (IOException e) {
      throw Refusal.invalid(
          "this node has not switched to this version yet, and " + e.getMessage());
    }
  }

  private static String node(NodeConfig config, List<String> warnings) {
    if (Files.isDirectory(config.data()) && Files.isReadable(config.data())) {
      Launcher.earlierOwnerOf(config.data())
          .ifPresent(program -> askEarlierProgram(program, config));
    }
    if (!Files.isDirectory(config.data())) {
      if (NewSiteMark.exists(config)) {
        config.requireFoundingKey();
      }
      config
          .foundingFault()
          .ifPresent(
              fault ->
                  warnings.add(
                      fault + ". That is right after a key rotation, but `form` would refuse it"));
    }
    config
        .unaddressedNeighbours()
        .forEach(
            name ->
                warnings.add(
                    "the plan has contacts to "
                        + name
                        + ", but [neighbours] has no address for it"));
    return config
        .gateway()
        .map(
            gateway -> {
              new PeerReach(config.node(), gateway.peer()).require(gateway.members());
              checkPeerTls(config, gateway, warnings);
              gateway.certificateFault().ifPresent(warnings::add);
              var _ = TlsPorts.certificate(gateway);
              if (gateway.waitForReply().isZero()) {
                suggestWait(config, warnings);
              }
              gateway.xdpInterface().ifPresent(name -> warnOfXdp(name, gateway, warnings));
              return "gateway %s of %s, with %s"
                  .formatted(
                      config.node(),
                      config.party().name(),
                      count(
                          load(paths(gateway.zones()), config.party().name(), config.federation()),
                          "zone"));
            })
        .orElse("the relay " + config.party().name());
  }

  private static void checkPeerTls(
      NodeConfig config, GatewayConfig gateway, List<String> warnings) {
    PeerCredentials credentials = gateway.peerTls();
    Optional<String> fault = credentials.handshakeFault();
    if (gateway.members().size() == 1) {
      return;
    }
    if (fault.isPresent() && credentials.trustsItself()) {
      throw Refusal.invalid(fault.get());
    }
    fault.ifPresent(warnings::add);
    Routes routes = new Routes(config.federation().contacts());
    credentials
        .end()
        .flatMap(
            end ->
                CertificateExpiry.warning(
                    end, config.party().name(), config.federation(), routes, config.clock().now()))
        .ifPresent(warnings::add);
  }

  private static String scenario(Scenario scenario, List<String> warnings) {
    Federation claims =
        new Federation(
            scenario.islands().stream()
                .map(
                    island ->
                        new Party(
                            island.name(), 0, Party.Kind.ISLAND, island.suffixes(), List.of()))
                .toList(),
            List.of());
    int zones =
        scenario.islands().stream()
            .mapToInt(island -> load(paths(island.zones()), island.name(), claims))
            .sum();
    warnOfNoRoute(
        scenario.islands().stream().map(Scenario.Island::name).toList(),
        scenario.plan(0),
        0,
        warnings);
    return "a scenario of %s, %s, %s and %s"
        .formatted(
            count(scenario.islands().size(), "island"),
            count(scenario.relays().size(), "relay"),
            count(zones, "zone"),
            count(scenario.contacts().size(), "contact"));
  }

  private static List<Path> paths(List<ZoneSource> sources) {
    return sources.stream().map(ZoneSource::path).toList();
  }

  /** Reads an island's zones, and returns how many there are. */
  static int load(List<Path> files, String island, Federation federation) {
    List<Zone> zones = ZoneFiles.readAll(files);
    zones.forEach(zone -> federation.requireOrigin(zone.apex(), island));
    return zones.size();
  }

  private String zones(Path fileOrFolder, List<String> warnings) {
    List<Zone> zones =
        origin == null
            ? ZoneFiles.readAll(List.of(fileOrFolder), warnings::add)
            : List.of(ZoneFiles.read(fileOrFolder, origin, warnings::add));
    if (zones.isEmpty()) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND,
          "the folder has no file named *.zone; name a config itself to check that");
    }
    if (zones.size() != 1) {
      return zones.size() + " zones";
    }
    Zone zone = zones.getFirst();
    return "zone %s at serial %s, with %s"
        .formatted(
            zone.apex(),
            Integer.toUnsignedString(Serials.of(requireNonNull(zone.soa()))),
            count(zone.size(), "name"));
  }

  /** If every island reaches the first and is reached from it, all reach each other. */
  private static void warnOfNoRoute(
      List<String> islands, List<Contact> contacts, long now, List<String> warnings) {
    Routes routes = new Routes(contacts);
    for (String other : islands.stream().skip(1).toList()) {
      for (List<String> way :
          List.of(List.of(islands.getFirst(), other), List.of(other, islands.getFirst()))) {
        if (routes.arrival(way.getFirst(), way.getLast(), now).isEmpty()) {
          warnings.add("no contact to come leads from " + way.getFirst() + " to " + way.getLast());
        }
      }
    }
  }
}
