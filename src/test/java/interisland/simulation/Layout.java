package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.cluster.folder.CheckpointPolicy;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.node.config.Scenario.Fades;
import interisland.node.config.Scenario.Modem;
import interisland.node.config.Scenario.Noise;
import interisland.node.config.Scenario.NoisyContact;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.ZoneBuilder;
import interisland.zone.file.RecordText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws a federation: its islands, zones, subscriptions, relays and contacts. */
final class Layout {
  /** Every plan ends by then. */
  static final long PLAN_MS = 50 * World.DAY;

  private static final List<String> NAMES = List.of("earth", "tharsis", "luna", "ceres", "vesta");

  final Blueprint blueprint = new Blueprint();
  final Model model = new Model();
  final Workload workload;

  /** Whether some zones and transactions are too large for one message or log entry. */
  final boolean bulky;

  private final RandomGenerator random;
  private final List<String> islands;

  /** Whether several subscribers lie behind the same relays, so that they share messages. */
  final boolean fanned;

  /** Whether most links have a daily cap that the load will reach. */
  private final boolean tightCaps;

  Layout(RandomGenerator random, boolean fanned, boolean tightCaps) {
    this.tightCaps = tightCaps;
    this.random = random;
    this.fanned = fanned;
    workload = new Workload(model, random);
    bulky = random.nextInt(fanned ? 15 : 40) == 0;
    islands =
        NAMES.subList(
            0, workload.pick(fanned ? List.of(3, 4, 4, 5) : List.of(2, 2, 2, 3, 3, 3, 4)));
    blueprint
        .speed(random.nextInt(30) == 0 ? 1 : workload.pick(List.of(20, 60, 60, 200)))
        .seeded(random.nextBoolean());
    blueprint.checkpoints(
        workload.pick(
            List.of(
                CheckpointPolicy.DEFAULT,
                new CheckpointPolicy(4 << 10, 1000, 0, 1),
                new CheckpointPolicy(16 << 10, 1000, 16 << 10),
                new CheckpointPolicy(8 << 10, 1000, 1 << 20, 10))));
    drawIslands();
    if (fanned) {
      drawFan();
    } else {
      drawLinks();
    }
  }

  private void drawIslands() {
    Map<Name, String> origins = new LinkedHashMap<>();
    Map<String, Name> suffixes = new HashMap<>();
    for (String island : islands) {
      boolean nested = !origins.isEmpty() && random.nextInt(5) == 0;
      Name suffix = Name.of(island + (nested ? ".earth." : "."));
      suffixes.put(island, suffix);
      origins.put(suffix, island);
      if (random.nextInt(3) == 0) {
        origins.put(Workload.below("kids", suffix), island);
      }
    }
    List<Name> apexes = List.copyOf(origins.keySet());
    origins.forEach((apex, island) -> model.zones.add(drawZone(island, apex, apexes)));
    int large = 0;
    for (String island : islands) {
      Name empty = Name.of("void-" + island + ".");
      model.emptySuffixes.add(empty);
      int nodes = workload.pick(large < 2 ? List.of(1, 3, 3, 3, 3, 5) : List.of(1, 1, 1, 3));
      large += nodes > 1 ? 1 : 0;
      List<OwnZone> own =
          model.zones.stream()
              .filter(zone -> zone.origin.equals(island))
              .map(Layout::build)
              .toList();
      List<ZonePattern> replicate =
          fanned && random.nextInt(4) > 0
              ? List.of(ZonePattern.ALL)
              : Stream.generate(this::drawPattern).limit(random.nextInt(4)).distinct().toList();
      blueprint.island(
          new Blueprint.Island(
              island,
              nodes,
              List.of(requireNonNull(suffixes.get(island)), empty),
              own,
              replicate,
              random.nextInt(4) > 0));
    }
  }

  ZonePattern drawPattern() {
    Name apex = workload.pick(model.zones).apex;
    return switch (random.nextInt(10)) {
      case 0 -> ZonePattern.ALL;
      case 1 -> new ZonePattern(Workload.below("*", apex));
      default -> new ZonePattern(apex);
    };
  }

  /** Half of all zones start just short of where a serial wraps, as a signed or unsigned number. */
  private ZoneModel drawZone(String island, Name apex, List<Name> apexes) {
    int serial =
        workload.pick(List.of(0, 0, Integer.MIN_VALUE, 1000, 2027010100)) - random.nextInt(1, 12);
    Rr soa =
        Serials.with(
            RecordText.parse(apex + " 300 IN SOA ns.nowhere. root.nowhere. 1 60 60 60 300"),
            serial);
    long staleAfterMs = random.nextInt(4) == 0 ? 2 * World.DAY : missionMs(2000, 8000);
    return new ZoneModel(
        island,
        staleAfterMs,
        soa,
        workload.firstRecords(apex, apexes, bulky ? random.nextInt(1500) : 0));
  }

  private static OwnZone build(ZoneModel zone) {
    ZoneBuilder builder = new ZoneBuilder(zone.apex);
    builder.add(zone.firstSoa);
    zone.head().records().stream().sorted().forEach(builder::add);
    return new OwnZone(builder.finish(), zone.staleAfterMs);
  }

  /** A tree, so that some islands are hubs, and sometimes a second route. */
  private void drawLinks() {
    for (int i = 1; i < islands.size(); i++) {
      connect(islands.get(random.nextInt(i)), islands.get(i), random.nextInt(3) == 0);
    }
    if (random.nextInt(3) == 0) {
      connect(islands.getFirst(), islands.getLast(), true);
    }
  }

  /** Earth or a hub, then one relay or two side by side, and behind those all other islands. */
  private void drawFan() {
    int hub = islands.size() > 3 ? random.nextInt(2) : 0;
    if (hub > 0) {
      connect(islands.getFirst(), islands.get(hub), random.nextBoolean());
    }
    for (int left = random.nextInt(1, 3); left > 0; left--) {
      String relay = addRelay();
      String before = random.nextInt(4) == 0 ? addRelay() : relay;
      link(islands.get(hub), before);
      if (!before.equals(relay)) {
        link(before, relay);
      }
      islands.stream().skip(hub + 1).forEach(island -> link(relay, island));
    }
  }

  private String addRelay() {
    String relay = "relay-" + (blueprint.relays.size() + 1);
    blueprint.relay(relay);
    return relay;
  }

  private void connect(String one, String other, boolean byRelay) {
    if (byRelay) {
      String relay = addRelay();
      link(one, relay);
      link(relay, other);
    } else {
      link(one, other);
    }
  }

  /** One more link, straight between two islands, for a later plan. */
  List<NoisyContact> drawShortcut() {
    List<String> ends = new ArrayList<>(islands);
    Collections.shuffle(ends, random);
    boolean linked =
        blueprint.contacts.stream()
            .anyMatch(
                each ->
                    each.contact().from().equals(ends.getFirst())
                        && each.contact().to().equals(ends.getLast()));
    return linked
        ? List.of()
        : new Blueprint()
            .link(
                ends.getFirst(),
                ends.getLast(),
                new Hours(0, PLAN_MS, 0, PLAN_MS),
                (long) (1_000_000 / blueprint.speed),
                missionMs(1, 100),
                Noise.NONE)
            .contacts;
  }

  private void link(String one, String other) {
    long every = missionMs(1500, 4000);
    long start = random.nextLong(every);
    Hours hours =
        random.nextBoolean()
            ? new Hours(0, PLAN_MS, 0, PLAN_MS)
            : new Hours(start, start + random.nextLong(every / 3, every * 3 / 4), every, PLAN_MS);
    Noise noise =
        random.nextBoolean()
            ? Noise.NONE
            : new Noise(
                random.nextDouble(0.25),
                random.nextInt(1, 6),
                random.nextDouble(0.1),
                random.nextDouble(0.2),
                fades(new SplittableRandom(every)),
                Modem.AS_PLANNED);
    long bitsPerSecond = (long) (random.nextInt(500_000, 3_000_000) / blueprint.speed);
    long delayMs = random.nextBoolean() ? missionMs(1, 20) : missionMs(100, 900);
    blueprint.link(
        one,
        other,
        hours,
        bitsPerSecond,
        delayMs,
        noise.through(modem(new SplittableRandom(every + 1), bitsPerSecond)));
    blueprint.capped(cap(new SplittableRandom(every + 2), bitsPerSecond));
    if (!tightCaps && new SplittableRandom(every + 3).nextInt(6) == 0) {
      blueprint.via("wide", false);
      blueprint.link(one, other, hours, bitsPerSecond / 2, delayMs, Noise.NONE).via("thin", true);
    }
  }

  /** Unless caps are tight, one link in five has one, of all that it could carry. */
  private long cap(RandomGenerator own, long bitsPerSecond) {
    if (tightCaps) {
      return own.nextInt(4) == 0 ? 0 : own.nextLong(50_000, 150_000);
    }
    return own.nextInt(5) == 0 ? bitsPerSecond / 8 * 86_400 : 0;
  }

  /** One link in four carries less than planned, and one in six drops large datagrams. */
  private static Modem modem(RandomGenerator own, long planned) {
    return new Modem(
        own.nextInt(4) == 0 ? own.nextLong(planned / 3, planned) : planned,
        own.nextInt(6) == 0 ? own.nextInt(576, 1421) : Modem.AS_PLANNED.mtu());
  }

  /** Half of the noisy links fade too, for 0.3 s or up to half a second of the nodes' timers. */
  private Fades fades(RandomGenerator own) {
    return own.nextBoolean()
        ? Fades.NONE
        : new Fades(own.nextDouble(0.1), own.nextLong(300, (long) (500 * blueprint.speed)));
  }

  /** Mission time that takes between so many milliseconds of the nodes' timers. */
  private long missionMs(int least, int most) {
    return (long) (random.nextInt(least, most) * blueprint.speed);
  }

  @Override
  public String toString() {
    return "speed "
        + blueprint.speed
        + (blueprint.seeded ? ", seeded, " : ", unseeded, ")
        + (bulky ? "bulky, " : "")
        + blueprint.checkpoints
        + blueprint.islands.stream()
            .map(
                each ->
                    "\n  "
                        + each.name()
                        + ": "
                        + each.nodes()
                        + " nodes"
                        + (each.repeating() ? "" : " with no station")
                        + ", zones "
                        + each.zones().stream().map(zone -> zone.built().apex()).toList()
                        + ", replicates "
                        + each.replicate())
            .collect(Collectors.joining())
        + blueprint.contacts.stream().map(each -> "\n  " + each).collect(Collectors.joining());
  }
}
