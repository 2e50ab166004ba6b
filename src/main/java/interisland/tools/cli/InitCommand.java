package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.node.config.Addresses;
import interisland.node.config.Labels;
import interisland.node.config.Scenario;
import interisland.node.site.Keepalived;
import interisland.node.site.Site;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interisland init}. */
@Command(
    name = "init",
    description = "Write a new site's configs and keys, and its entry for the federation file.")
final class InitCommand implements Callable<Integer> {
  private static final String SHORT_LINK =
      "\nOn a link with a round trip of a second or so, add `wait_for_reply_s = 2` at the top of each config,"
          + "\nso that a new name resolves at the first try. `interisland check CONFIG` says if the plan allows it.";

  @Parameters(paramLabel = "NAME", description = "The island's or relay's name.")
  private String name = "";

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where to write.")
  private Path folder = Path.of("");

  @Option(
      names = "--number",
      required = true,
      paramLabel = "N",
      description = "Its number in bundle addresses, unique in the federation.")
  private long number;

  @Option(
      names = "--host",
      required = true,
      split = ",",
      paramLabel = "IP",
      description = "The address of each node.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--floating",
      split = ",",
      paramLabel = "IP",
      description = "A floating address for each gateway, or fewer. Writes keepalived's files.")
  private List<String> floating = new ArrayList<>();

  @Option(
      names = "--interface",
      paramLabel = "NAME",
      description = "The network interface for --floating. Default: eth0.")
  private String device = Keepalived.NONE.device();

  @Option(names = "--relay", description = "A relay, not an island.")
  private boolean isRelay;

  @Option(
      names = "--suffix",
      split = ",",
      paramLabel = "NAME",
      description = "The names that it answers for. Default: NAME.")
  private List<String> suffixes = new ArrayList<>();

  @Option(
      names = "--zone",
      paramLabel = "PATH",
      description =
          "A zone file or a folder of them. Default: a new zone for each suffix but the root.")
  private List<Path> zones = new ArrayList<>();

  @Option(
      names = "--replicate",
      split = ",",
      paramLabel = "ZONE",
      description = "Remote zones to hold whole: earth. or '*.earth.'.")
  private List<String> replicate = new ArrayList<>();

  @Option(
      names = "--ask-hub",
      split = ",",
      paramLabel = "NAME",
      description =
          "A nearer island that may answer misses from what it holds. It could forge them.")
  private List<String> askHubs = new ArrayList<>();

  @Option(
      names = "--neighbour",
      paramLabel = "NAME=IP:PORT,...",
      description = "Where a neighbour's nodes take bundles.")
  private Map<String, String> neighbours = new LinkedHashMap<>();

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Each node's data folder. Default: data/NODE beside its config.")
  private @Nullable Path data;

  @Mixin private final PortOptions ports = new PortOptions();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    Site site = site();
    Party self = new Party(site.name(), number, Party.Kind.ISLAND, site.suffixes(), List.of());
    CheckCommand.load(zones, site.name(), new Federation(List.of(self), List.of()));
    if (hosts.size() % 2 == 0) {
      output.note("warning: an even number of gateways survives no more failures than one fewer");
    }
    List<String> files = site.write(folder, _ -> 1).stream().map(Path::toString).toList();
    String entry = Files.readString(folder.resolve(Site.ENTRY));
    output.result(Map.of("files", files, "entry", entry), () -> describe(site, files, entry));
    return 0;
  }

  private Site site() {
    require(
        number >= 1 && number <= Party.MAX_NUMBER,
        "--number must be from 1 to " + Party.MAX_NUMBER);
    List<InetAddress> addresses = hosts.stream().map(InitCommand::host).toList();
    require(Set.copyOf(addresses).size() == addresses.size(), "each --host must be different");
    require(
        addresses.size() <= Scenario.MAX_NODES,
        "an island has at most " + Scenario.MAX_NODES + " nodes");
    require(
        !isRelay
            || (hosts.size() == 1
                && suffixes.isEmpty()
                && zones.isEmpty()
                && replicate.isEmpty()
                && askHubs.isEmpty()),
        "a relay has one --host, and no suffixes, zones or hubs");
    Keepalived keepalived =
        new Keepalived(floating.stream().map(text -> host("--floating", text)).toList(), device);
    keepalived.requireFor(addresses);
    Map<String, List<InetSocketAddress>> links = new LinkedHashMap<>();
    neighbours.forEach(
        (party, list) ->
            links.put(
                Labels.check(party), Stream.of(list.split(",")).map(Addresses::parse).toList()));
    return new Site(
        Labels.check(name),
        number,
        isRelay,
        (suffixes.isEmpty() && !isRelay ? List.of(name) : suffixes)
            .stream().map(Name::of).distinct().toList(),
        addresses,
        keepalived,
        ports.numbers(),
        data,
        zones,
        replicate.stream().map(pattern -> ZonePattern.of(pattern).toString()).toList(),
        askHubs.stream().map(Labels::check).toList(),
        links);
  }

  private String describe(Site site, List<String> files, String entry) {
    Path first = folder.resolve(site.nodeNames().getFirst() + ".toml");
    return """
        Wrote:
          %s

        This is the site's entry (also in %s). It holds no secret:

        %s
        Next:
          1. Put every site's entry, and the contacts, in %s. All sites use the same file.
          2. Copy %s to each node, keeping its files' modes.
          3. On each node, with its own config:%s
               interisland node %s%s"""
        .formatted(
            String.join("\n  ", files),
            Site.ENTRY,
            entry,
            folder.resolve(Site.FEDERATION),
            folder,
            isRelay
                ? ""
                : "\n       interisland form "
                    + first
                    + "    (once; it prints the command for the others)",
            first,
            isRelay ? "" : SHORT_LINK);
  }

  static InetAddress host(String text) {
    return host("--host", text);
  }

  private static InetAddress host(String option, String text) {
    try {
      InetAddress address = Addresses.host(text);
      require(
          !address.isAnyLocalAddress(), option + " must be an address that other nodes can reach");
      return address;
    } catch (IllegalArgumentException e) {
      throw new Refusal(Refusal.Reason.INVALID, option + " " + text + " is not an IP address");
    }
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new Refusal(Refusal.Reason.INVALID, message);
    }
  }
}
