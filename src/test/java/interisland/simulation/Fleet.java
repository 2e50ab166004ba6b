package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.trust.CheapCurves;
import interisland.node.config.Scenario;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.replication.feed.model.FeedCommand;
import interisland.simulation.Blueprint.Hours;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A headquarters of three gateways, and sites of one that each have a link to it alone. Every site
 * holds {@code hq.} whole, and asks for the names of {@code depot.} and of other sites.
 * Headquarters holds every site's zone whole.
 */
final class Fleet {
  static final String HQ = "hq";
  static final Name SHARED = Name.of("hq.");
  static final Name ON_DEMAND = Name.of("depot.");
  static final long LIGHT_MS = 350;
  private static final List<Long> RATES = List.of(2_000_000L, 256_000L, 64_000L, 9600L, 2400L);
  private static final int NAMES_AT_A_SITE = 4;

  final World world;
  final FleetClients clients = new FleetClients();
  final List<Site> sites = new ArrayList<>();
  private final Map<String, Long> rates = new HashMap<>();
  private final SplittableRandom random;

  /** {@code more} are further suffixes of headquarters. */
  Fleet(int size, int names, long seed, Name... more) {
    random = new SplittableRandom(seed);
    Blueprint blueprint = new Blueprint();
    blueprint.island(
        new Blueprint.Island(
            HQ,
            3,
            Stream.concat(Stream.of(SHARED, ON_DEMAND), Stream.of(more)).toList(),
            List.of(zone(SHARED, names), zone(ON_DEMAND, names)),
            List.of(ZonePattern.of("*.fleet.")),
            false));
    for (int i = 0; i < size; i++) {
      sketchSite(blueprint, anyName());
    }
    world = new World(blueprint, seed).start();
    sites.addAll(world.sites().subList(1, size + 1));
  }

  private String anyName() {
    return "s" + Long.toString(random.nextLong(1L << 40), 36);
  }

  private void sketchSite(Blueprint blueprint, String name) {
    long rate = RATES.get(rates.size() % RATES.size());
    rates.put(name, rate);
    blueprint
        .island(
            new Blueprint.Island(
                name,
                1,
                List.of(apex(name)),
                List.of(zone(apex(name), NAMES_AT_A_SITE)),
                List.of(new ZonePattern(SHARED)),
                false))
        .link(HQ, name, Hours.ALWAYS, rate, LIGHT_MS, Noise.NONE);
  }

  private OwnZone zone(Name apex, int names) {
    return new OwnZone(clients.found(apex, names, random), 2 * World.DAY);
  }

  static Name apex(String site) {
    return Name.of(site + ".fleet.");
  }

  long bitsPerSecond(Site site) {
    return requireNonNull(rates.get(site.name()));
  }

  /** Waits for one, if headquarters has none. */
  Machine leader() {
    world.runUntil(() -> world.site(HQ).leader().filter(Machine::serves).isPresent(), 30_000);
    return world.site(HQ).leader().orElseThrow();
  }

  /** Gives so many names of a zone new addresses, one transaction each, and waits until saved. */
  void edit(Machine origin, Name apex, int count) {
    world.await(origin.gateway().updater().apply(clients.edits(apex, count, random)));
  }

  /** Adds a site at headquarters, and then founds and starts it. */
  Site join() {
    return join(anyName());
  }

  Site join(String name) {
    Blueprint part = new Blueprint();
    sketchSite(part, name);
    Blueprint.Island island = part.islands.getFirst();
    var hq = leader().gateway().island();
    List<String> keys = List.of(CheapCurves.key(island.name()).publicKey().text());
    Party party =
        new Party(island.name(), rates.size() + 1, Party.Kind.ISLAND, island.suffixes(), keys);
    List<Contact> link = part.contacts.stream().map(Scenario.NoisyContact::contact).toList();
    world.space.open(part.contacts);
    Site site = world.add(island);
    world.await(hq.state().propose(new DirectoryCommand.AddSite(party, link, "192.0.2.1:4556")));
    world.await(hq.state().propose(new FeedCommand.Convey()));
    site.found(site.genesis(hq.directory().excerptOf(site.name())), List.of());
    site.machines().getFirst().start();
    sites.add(site);
    return site;
  }

  void cutOff(Site site, boolean down) {
    world.space.direction(HQ, site.name()).down = down;
    world.space.direction(site.name(), HQ).down = down;
  }

  static Machine gateway(Site site) {
    return site.machines().getFirst();
  }

  /** Gives an order at an island, and waits until it is applied. */
  void order(Site site, Command<?> command) {
    Machine machine = site.name().equals(HQ) ? leader() : gateway(site);
    world.await(machine.gateway().island().state().propose(command));
  }

  static boolean knows(Site site, Site other) {
    return gateway(site).gateway().island().directory().federation().isIsland(other.name());
  }

  /** What both directions of a site's link have been offered so far. */
  long bytes(Site site) {
    return bytesTo(site) + world.space.direction(site.name(), HQ).bytes();
  }

  long bytesTo(Site site) {
    return world.space.direction(HQ, site.name()).bytes();
  }

  /** Runs until a condition has held at each site, and gives the mission time that each took. */
  Map<Site, Long> await(Collection<Site> some, Predicate<Site> done, long limitMs) {
    long start = world.now();
    Map<Site, Long> took = new LinkedHashMap<>();
    List<Site> left = new ArrayList<>(some);
    while (true) {
      left.stream().filter(done).forEach(site -> took.put(site, world.now() - start));
      left.removeIf(took::containsKey);
      if (left.isEmpty()) {
        return took;
      }
      if (world.now() - start > limitMs) {
        throw new AssertionError(
            left.size() + " sites are late, such as " + left.getFirst().name());
      }
      world.run(20);
    }
  }

  boolean isCurrent(Site site) {
    return clients.isCurrent(site.machines().getFirst(), SHARED);
  }
}
