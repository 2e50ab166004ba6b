package interisland.node.site;

import interisland.base.health.Refusal;
import interisland.cluster.log.Member;
import interisland.dns.Name;
import interisland.federation.Federation;
import interisland.node.config.Addresses;
import interisland.node.config.FederationFile;
import interisland.node.config.ZoneSource;
import interisland.node.recovery.NewSiteMark;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A new site: one island or relay on real machines.
 *
 * @param hosts the address of each node
 * @param floating its floating addresses
 * @param data every node's data folder; if null, each has its own beside its config
 * @param zones its zone files; if none, a first zone is written for each suffix but the root
 */
public record Site(
    String name,
    long number,
    boolean isRelay,
    List<Name> suffixes,
    List<InetAddress> hosts,
    Keepalived floating,
    PortNumbers ports,
    @Nullable Path data,
    List<Path> zones,
    List<String> replicate,
    List<String> askHubs,
    Map<String, List<InetSocketAddress>> neighbours) {
  public static final int HTTP_PORT = 8053;
  public static final String ENTRY = "party.toml";
  public static final String FEDERATION = "federation.toml";
  public static final String SECRETS = "secrets.toml";
  public static final String TOKEN = "operator.token";

  /** The ports that every node of the site uses. */
  public record PortNumbers(int dns, int http, int peer, int link) {}

  public List<String> nodeNames() {
    return isRelay
        ? List.of(name)
        : IntStream.rangeClosed(1, hosts.size()).mapToObj(i -> name + "-" + i).toList();
  }

  /**
   * Writes the site's files, unless any of them is already there, and returns them.
   *
   * @param serials the serial of the first zone at each suffix
   */
  public List<Path> write(Path folder, ToLongFunction<Name> serials) throws IOException {
    SecureRandom random = new SecureRandom();
    Credentials operator = Credentials.generate("operator", random);
    NewParty party =
        isRelay
            ? NewParty.relay(name, number, random)
            : NewParty.island(name, number, suffixes, operator, random);
    Map<String, String> secret = new LinkedHashMap<>(Map.of(SECRETS, party.secrets()));
    Map<String, String> open = new LinkedHashMap<>();
    String entry = FederationFile.format(new Federation(List.of(party.entry()), List.of()));
    open.put(ENTRY, entry);
    open.put(FEDERATION, entry);
    for (int i = 0; i < hosts.size(); i++) {
      open.put(nodeNames().get(i) + ".toml", nodeFile(i, folder).toToml());
      if (!floating.addresses().isEmpty()) {
        open.put(
            nodeNames().get(i) + ".keepalived.conf", floating.file(i, hosts.size(), ports.http()));
      }
    }
    if (!isRelay) {
      nodeNames().forEach(node -> open.put(NewSiteMark.fileName(node), NewSiteMark.text()));
      secret.put(TOKEN, operator.token() + "\n");
      secret.put("operator.key", operator.keyFile());
      if (zones.isEmpty()) {
        firstApexes()
            .forEach(apex -> open.put(zoneFile(apex), firstZone(apex, serials.applyAsLong(apex))));
      }
    }
    List<Path> files =
        Stream.concat(open.keySet().stream(), secret.keySet().stream())
            .map(folder::resolve)
            .toList();
    for (Path file : files) {
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        throw new Refusal(Refusal.Reason.CONFLICT, file + " is already there; nothing was written");
      }
    }
    for (Map.Entry<String, String> file : open.entrySet()) {
      Files.createDirectories(folder.resolve(file.getKey()).toAbsolutePath().getParent());
      Files.writeString(folder.resolve(file.getKey()), file.getValue());
    }
    for (Map.Entry<String, String> file : secret.entrySet()) {
      PrivateFiles.replace(folder.resolve(file.getKey()), file.getValue());
    }
    return files;
  }

  private NodeFile nodeFile(int index, Path folder) {
    String node = nodeNames().get(index);
    InetAddress host = hosts.get(index);
    NodeFile file =
        new NodeFile(
                name,
                node,
                Path.of(FEDERATION),
                Path.of(SECRETS),
                data == null ? Path.of("data", node) : data.toAbsolutePath())
            .link(new InetSocketAddress(host, ports.link()))
            .http(new InetSocketAddress(httpHost(host), ports.http()))
            .neighbours(neighbours);
    if (isRelay) {
      return file;
    }
    List<Path> sources =
        zones.isEmpty() && !firstApexes().isEmpty()
            ? List.of(Path.of("zones"))
            : zones.stream().map(zone -> fromFolder(folder, zone)).toList();
    return file.dns(new InetSocketAddress(floating.listening(host), ports.dns()))
        .zones(
            sources.stream()
                .map(path -> new ZoneSource(path, ZoneSource.DEFAULT_STALE_AFTER_MS))
                .toList(),
            replicate)
        .askHubs(askHubs)
        .members(
            IntStream.range(0, hosts.size())
                .mapToObj(
                    i ->
                        new Member(
                            nodeNames().get(i),
                            Addresses.format(new InetSocketAddress(hosts.get(i), ports.peer()))))
                .toList());
  }

  /**
   * A token travels in clear only over loopback, so HTTP listens there as well as on the network.
   */
  private static InetAddress httpHost(InetAddress host) {
    return host.isLoopbackAddress()
        ? host
        : InetAddress.ofLiteral(host instanceof Inet6Address ? "::" : "0.0.0.0");
  }

  /**
   * A file inside the site's folder is named relatively, so that the folder can be copied whole.
   */
  private static Path fromFolder(Path folder, Path file) {
    Path base = folder.toAbsolutePath().normalize();
    Path whole = file.toAbsolutePath().normalize();
    return whole.startsWith(base) && !whole.equals(base) ? base.relativize(whole) : whole;
  }

  /** The root is left for a resolver. An empty zone there would deny every outside name. */
  private List<Name> firstApexes() {
    return suffixes.stream().filter(suffix -> !suffix.isRoot()).toList();
  }

  private static String zoneFile(Name apex) {
    return "zones/" + apex.toString().replaceAll("[^a-z0-9._-]", "_") + "zone";
  }

  private String firstZone(Name apex, long serial) {
    StringBuilder text = new StringBuilder("$ORIGIN " + apex + "\n$TTL 300\n");
    text.append("@ SOA ns1 hostmaster " + serial + " 3600 600 1209600 300\n");
    for (int i = 1; i <= hosts.size(); i++) {
      InetAddress host = hosts.get(i - 1);
      text.append(
          "@ NS ns%d\nns%d %s %s\n"
              .formatted(i, i, host instanceof Inet6Address ? "AAAA" : "A", host.getHostAddress()));
    }
    return text.toString();
  }
}
