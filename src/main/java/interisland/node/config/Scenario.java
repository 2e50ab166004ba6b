package interisland.node.config;

import interisland.base.time.LabClock;
import interisland.dns.Name;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Plan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.tomlj.TomlTable;

/**
 * A federation to run in a lab. Its times count from the scenario's start.
 *
 * @param speed mission seconds per real second
 * @param seeded whether replicas start at their zone files' serials, or else fill over the link
 * @param seed the seed of the emulator's losses
 * @param announced blackouts that the nodes' plan shows
 * @param unannounced blackouts that only the emulator knows
 */
public record Scenario(
    Path file,
    double speed,
    boolean seeded,
    long seed,
    List<Island> islands,
    List<String> relays,
    List<NoisyContact> contacts,
    List<Blackout> announced,
    List<Blackout> unannounced) {
  public static final int MAX_NODES = 7;
  public static final double MIN_SPEED = 0.001;

  /**
   * One island.
   *
   * @param spares further gateways, which have configs but are not members
   * @param cpus for each node, the processors that it may use, in taskset's form; or none
   * @param settings further keys for each node's file, which are checked there
   */
  public record Island(
      String name,
      int nodes,
      int spares,
      List<Name> suffixes,
      List<ZoneSource> zones,
      List<String> replicate,
      List<String> cpus,
      Map<String, Object> settings) {
    /** The members, then the spares. */
    public List<String> nodeNames() {
      return IntStream.rangeClosed(1, nodes + spares)
          .mapToObj(number -> name + "-" + number)
          .toList();
    }
  }

  /**
   * What a contact does to datagrams, unknown to the nodes. Shares are from 0 to 1.
   *
   * @param loss the share lost
   * @param burst how many are lost in a row
   * @param duplicate the share delivered twice
   * @param reorder the share held back so that later ones pass
   */
  public record Noise(
      double loss, int burst, double duplicate, double reorder, Fades fades, Modem modem) {
    public static final Noise NONE = new Noise(0, 1, 0, 0);

    public Noise(double loss, int burst, double duplicate, double reorder) {
      this(loss, burst, duplicate, reorder, Fades.NONE, Modem.AS_PLANNED);
    }

    public Noise with(Fades others) {
      return new Noise(loss, burst, duplicate, reorder, others, modem);
    }

    public Noise through(Modem other) {
      return new Noise(loss, burst, duplicate, reorder, fades, other);
    }
  }

  /**
   * The limits that a contact really has.
   *
   * @param bitsPerSecond its rate, if that is below the plan's
   * @param mtu the largest datagram that passes, with its IP and UDP headers
   */
  public record Modem(long bitsPerSecond, int mtu) {
    public static final Modem AS_PLANNED = new Modem(Contact.MAX_BITS_PER_SECOND, 65_535);
  }

  /**
   * Times in which a contact loses everything. A fade ends by itself, where a burst lasts until it
   * has taken its count of datagrams.
   *
   * @param share of all time, from 0 to 1
   * @param lengthMs of one fade; another may follow at once
   */
  public record Fades(double share, long lengthMs) {
    public static final Fades NONE = new Fades(0, 1000);
  }

  /** A contact as the emulator knows it. */
  public record NoisyContact(Contact contact, Noise noise) {}

  /**
   * One way of a link.
   *
   * @param via the link's name, or empty if the two have only one
   */
  public record Direction(String from, String to, String via) {
    public static Direction of(Contact contact) {
      return new Direction(contact.from(), contact.to(), contact.via());
    }
  }

  public static Scenario read(Path file) {
    return Section.read(file, Scenario::read);
  }

  private static Scenario read(Section top) {
    Set<String> parties = new LinkedHashSet<>();
    Set<String> processes = new HashSet<>(List.of("emulator"));
    Suffixes suffixes = new Suffixes();
    List<Island> islands =
        top.entries(
            "islands",
            entry -> {
              String name = Labels.ofEntry(entry);
              Island island = entry.table(section -> island(name, section, suffixes));
              parties.add(name);
              processes.addAll(island.nodeNames());
              return island;
            });
    if (islands.isEmpty()) {
      throw top.fault("a scenario needs at least one [islands.NAME] table");
    }
    List<String> relays =
        top.list(
            "relays",
            item -> {
              String name = item.parsed(Labels::check);
              if (!parties.add(name) || !processes.add(name)) {
                throw item.fault("the name " + name + " is already in use");
              }
              return name;
            });
    PlanKeys plan = PlanKeys.relative(parties);
    List<Blackout> announced = new ArrayList<>();
    List<Blackout> unannounced = new ArrayList<>();
    top.list(
        "blackouts",
        item ->
            item.table(
                section ->
                    (section.flag("announced", true) ? announced : unannounced)
                        .addAll(plan.blackouts(section))));
    Scenario scenario =
        new Scenario(
            top.file().toAbsolutePath(),
            top.optional("speed").map(v -> v.number(MIN_SPEED, LabClock.MAX_SPEED)).orElse(1.0),
            top.flag("seeded", true),
            top.optional("seed").map(v -> v.whole(Long.MIN_VALUE, Long.MAX_VALUE)).orElse(1L),
            islands,
            relays,
            PlanKeys.all(top, "contacts", section -> noisy(plan, section)),
            List.copyOf(announced),
            List.copyOf(unannounced));
    Optional<String> fault = new Plan(scenario.plan(0)).fault();
    if (fault.isPresent()) {
      throw top.fault(fault.get());
    }
    return scenario;
  }

  private static Island island(String name, Section section, Suffixes suffixes) {
    int nodes = section.optional("nodes").map(v -> v.count(1, MAX_NODES)).orElse(3);
    List<String> cpus = section.list("cpus", item -> item.parsed(Scenario::cpuList));
    if (!cpus.isEmpty() && cpus.size() != nodes) {
      throw section.key("cpus").fault("needs one entry for each of the " + nodes + " nodes");
    }
    Map<String, Object> settings = new LinkedHashMap<>();
    section
        .optional("config")
        .map(Section.Value::unread)
        .map(TomlTable::toMap)
        .ifPresent(settings::putAll);
    section
        .optional("workers")
        .ifPresent(v -> settings.put("workers", v.whole(1, GatewayConfig.MAX_WORKERS)));
    return new Island(
        name,
        nodes,
        section.optional("spares").map(v -> v.count(0, MAX_NODES)).orElse(0),
        suffixes.read(section, name),
        ZoneSource.readAll(section),
        GatewayConfig.readReplicate(section),
        cpus,
        settings);
  }

  private static String cpuList(String text) {
    if (!text.matches("\\d+([-,]\\d+)*")) {
      throw new IllegalArgumentException("\"" + text + "\" is not a list such as 0-1 or 2,6");
    }
    return text;
  }

  private static List<NoisyContact> noisy(PlanKeys plan, Section section) {
    Noise noise =
        new Noise(
            share(section, "loss"),
            section.optional("burst").map(v -> v.count(1, 1_000_000)).orElse(1),
            share(section, "duplicate"),
            share(section, "reorder"),
            new Fades(
                share(section, "fade"),
                section
                    .optional("fade_s")
                    .map(v -> Math.round(1000 * v.number(0.001, 1_000_000)))
                    .orElse(Fades.NONE.lengthMs())),
            new Modem(
                section
                    .optional("real_bits_per_s")
                    .map(v -> Math.round(v.number(1, (double) Contact.MAX_BITS_PER_SECOND)))
                    .orElse(Modem.AS_PLANNED.bitsPerSecond()),
                section
                    .optional("mtu")
                    .map(v -> v.count(68, Modem.AS_PLANNED.mtu()))
                    .orElse(Modem.AS_PLANNED.mtu())));
    return plan.contacts(section).stream().map(c -> new NoisyContact(c, noise)).toList();
  }

  private static double share(Section section, String key) {
    return section.optional(key).map(value -> value.number(0, 1)).orElse(0.0);
  }

  /** Every direction that has a contact, in the file's order. */
  public List<Direction> directions() {
    return contacts.stream().map(noisy -> Direction.of(noisy.contact())).distinct().toList();
  }

  /** The nodes' plan, for a scenario that starts at this mission time. */
  public List<Contact> plan(long startMs) {
    return Blackout.cut(contacts.stream().map(NoisyContact::contact).toList(), announced).stream()
        .map(
            c ->
                new Contact(
                    c.from(),
                    c.to(),
                    c.startMs() + startMs,
                    c.endMs() + startMs,
                    c.everyMs(),
                    c.bitsPerSecond(),
                    c.delayMs(),
                    c.endDelayMs(),
                    c.untilMs() == Contact.FOR_EVER ? Contact.FOR_EVER : c.untilMs() + startMs,
                    c.maxBytesPerDay(),
                    c.channel()))
        .toList();
  }
}
