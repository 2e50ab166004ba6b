package interisland.tools.lab;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.Json;
import interisland.base.codec.Sha256;
import interisland.base.health.Refusal;
import interisland.node.config.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A lab laid out over several hosts. Its folder is copied to each, and each writes and runs its own
 * share, with no word to any other.
 */
public final class Spread {
  /** The folder, in a spread's, of the jars that made it. */
  public static final String LIB = "lib";

  private static final String FILE = "spread.json";
  private static final int FORMAT = 1;

  /**
   * Where the processes go.
   *
   * @param hosts nodes are dealt to these in turn, so an island's share a host only if they must
   * @param emulators the host of each emulator process
   * @param chosen nodes that go to a given host instead
   */
  public record Placement(
      List<String> hosts, List<String> emulators, Map<String, String> chosen, int firstPort) {}

  /**
   * How a host runs its share.
   *
   * @param data the folder under which its nodes keep their state
   * @param founds whether its gateways begin their islands, or else start on whatever is there
   * @param zeroAt the wall time of the scenario's second zero; by default, when it was spread
   */
  public record HostOptions(
      String host, Path data, boolean founds, Optional<Instant> zeroAt, boolean waits) {}

  /**
   * The contents of {@code spread.json}.
   *
   * @param scenario its path, from the spread's folder
   */
  record Saved(
      int format,
      String scenario,
      byte[] scenarioHash,
      Map<String, String> hostOf,
      int firstPort,
      Blueprint blueprint) {}

  private Spread() {}

  /** Writes a spread's folder, and returns the host of each process. */
  public static Map<String, String> write(
      Scenario scenario, Placement placement, Path folder, List<Path> jars)
      throws IOException, InterruptedException {
    Map<String, String> hostOf = place(scenario, placement);
    Blueprint blueprint =
        Blueprint.draw(scenario, placement.emulators().size(), HttpKey.generate(hostOf.values()));
    for (int i = 0; i < blueprint.emulators(); i++) {
      hostOf.put(blueprint.emulatorNames().get(i), checked(placement.emulators().get(i)));
    }
    Endpoints endpoints =
        new LabLayout(
                scenario, blueprint, new Hosts(hostOf, placement.firstPort(), false), Path.of(""))
            .endpoints();

    Lab lab = new Lab(Files.createDirectories(folder));
    List<String> entries = List.of(FILE, LIB, Lab.CERTIFICATE);
    Share.clear(lab, entries);
    lab.save(Lab.MANIFEST, new Lab.Manifest(Lab.Manifest.FORMAT, entries, List.of()));
    String relative = lab.folder().relativize(scenario.file().toRealPath()).toString();
    lab.save(
        FILE,
        new Saved(
            FORMAT, relative, hash(scenario.file()), hostOf, placement.firstPort(), blueprint));
    lab.save(Lab.ENDPOINTS, endpoints);
    Files.writeString(folder.resolve(Lab.CERTIFICATE), requireNonNull(endpoints.certificate()));
    Path lib = Files.createDirectory(folder.resolve(LIB));
    for (Path jar : jars) {
      Files.copy(jar, lib.resolve(jar.getFileName()));
    }
    return hostOf;
  }

  /** Starts those of a host's processes that are not running, and returns their pids. */
  public static Map<String, Long> runShare(
      Path spread, Path folder, HostOptions options, Spawner spawner)
      throws IOException, InterruptedException {
    Saved saved = Json.MAPPER.readValue(Files.readString(spread.resolve(FILE)), Saved.class);
    require(
        saved.format() == FORMAT,
        spread.resolve(FILE) + " is not in a format that this version knows");
    Lab lab = new Lab(Files.createDirectories(folder));
    require(
        !Files.isSameFile(spread, folder), "a host needs a --dir apart from the spread's folder");
    Started started =
        lab.exclusively(
            () -> {
              if (options.founds() || !Files.exists(lab.folder().resolve(Lab.ENDPOINTS))) {
                prepare(lab, spread, saved, options);
              }
              require(
                  lab.endpoints().token().equals(saved.blueprint().credentials().token()),
                  folder + " holds another lab; add --found to begin this one");
              Started now =
                  new Started(
                      lab.wanted().stream().filter(p -> p.running().isEmpty()).toList(), spawner);
              lab.save(Lab.ENDPOINTS, lab.endpoints().withPids(now.pids()));
              return now;
            });
    if (options.waits()) {
      started.awaitReady(lab.wanted(), lab.endpoints());
    }
    return started.pids();
  }

  private static void prepare(Lab lab, Path spread, Saved saved, HostOptions options)
      throws IOException {
    Path file = spread.toRealPath().resolve(saved.scenario()).normalize();
    require(
        Arrays.equals(hash(file), saved.scenarioHash()), file + " has changed since it was spread");
    if (Files.exists(lab.folder().resolve(Lab.ENDPOINTS))) {
      require(
          !lab.endpoints().token().equals(saved.blueprint().credentials().token()),
          "this host's share is already founded; leave out --found to start it again");
    }
    Scenario scenario = Scenario.read(file);
    LabLayout layout =
        new LabLayout(
            scenario,
            saved.blueprint(),
            new Hosts(saved.hostOf(), saved.firstPort(), true),
            options.data().toAbsolutePath());
    Share.write(lab, layout, process -> options.host().equals(saved.hostOf().get(process)));
    if (options.founds()) {
      Share.found(lab, layout, scenario);
    }
    long startMs = saved.blueprint().startMs();
    lab.clock().skipTo(startMs, options.zeroAt().orElse(Instant.ofEpochMilli(startMs)));
    lab.save(Lab.ENDPOINTS, layout.endpoints());
  }

  private static Map<String, String> place(Scenario scenario, Placement placement) {
    List<String> nodes =
        Stream.concat(
                scenario.islands().stream().flatMap(island -> island.nodeNames().stream()),
                scenario.relays().stream())
            .toList();
    placement
        .chosen()
        .keySet()
        .forEach(node -> require(nodes.contains(node), "the scenario has no node " + node));
    require(placement.firstPort() > 0, "the first port must be above 0");
    Map<String, String> hostOf = new LinkedHashMap<>();
    int dealt = 0;
    for (String node : nodes) {
      String chosen = placement.chosen().get(node);
      hostOf.put(
          node,
          checked(
              chosen != null ? chosen : placement.hosts().get(dealt++ % placement.hosts().size())));
    }
    return hostOf;
  }

  private static String checked(String host) {
    require(
        host.matches("[A-Za-z0-9][A-Za-z0-9.-]*"),
        "\"" + host + "\" is not a host name or an IPv4 address");
    return host;
  }

  private static byte[] hash(Path file) throws IOException {
    return Sha256.of(Files.readAllBytes(file));
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new Refusal(Refusal.Reason.INVALID, message);
    }
  }
}
