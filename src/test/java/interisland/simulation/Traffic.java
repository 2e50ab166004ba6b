package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.federation.plan.Hop;
import interisland.federation.plan.Plan;
import interisland.federation.plan.Routes;
import interisland.node.config.Scenario;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Transaction;
import interisland.zone.Head;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Updates at every island of a generated federation, and when each reached each subscriber. Earth
 * adds 200 names every ten minutes, and every other island one name an hour.
 */
final class Traffic {
  /**
   * One transaction at one subscriber.
   *
   * @param leastMs the earliest arrival that the plan allows, round the dead parties
   * @param inTurnMs the same, given that the origin's earlier transactions cross the last hop first
   */
  record Arrival(
      String origin, String island, long atMs, long tookMs, long leastMs, long inTurnMs) {
    double ratio() {
      return (double) tookMs / (double) leastMs;
    }

    double ratioInTurn() {
      return (double) tookMs / (double) inTurnMs;
    }
  }

  private record Written(long at, int edits) {}

  private record Seen(String origin, String island, int index, long at) {}

  private static final String EARTH = "earth";
  private static final int EARTH_EDITS = 200;
  private static final int BULK_EDITS = 1000;
  private static final int BYTES_AN_EDIT = 8;
  private static final int BYTES_A_MESSAGE = 300;

  private final World world;
  private final Set<String> dead;
  private final Routes routes;
  private final List<Site> living;
  private final Map<String, List<Written>> written = new HashMap<>();
  private final List<Seen> seen = new ArrayList<>();
  private long owed;

  Traffic(World world, Set<String> dead) {
    this.world = world;
    this.dead = dead;
    routes = new Routes(world.federation().contacts());
    living = world.sites().stream().filter(site -> !dead.contains(site.name())).toList();
    living.forEach(this::watch);
  }

  /** Only the first so many outposts follow Earth's zone. */
  static Blueprint blueprint(Scenario scenario, int followers) {
    Blueprint blueprint = new Blueprint().speed(scenario.speed());
    for (Scenario.Island island : scenario.islands()) {
      List<OwnZone> zones =
          island.zones().stream()
              .map(source -> new OwnZone(ZoneFiles.read(source.path()), source.staleAfterMs()))
              .toList();
      boolean follows =
          !island.name().startsWith("outpost")
              || Integer.parseInt(island.name().replace("outpost", "")) <= followers;
      List<ZonePattern> patterns =
          follows ? island.replicate().stream().map(ZonePattern::of).toList() : List.of();
      blueprint.island(
          new Blueprint.Island(
              island.name(), island.nodes(), island.suffixes(), zones, patterns, true));
    }
    scenario.relays().forEach(blueprint::relay);
    Scenario.Noise noise = scenario.contacts().getFirst().noise();
    scenario
        .plan(World.START)
        .forEach(contact -> blueprint.contacts.add(new Scenario.NoisyContact(contact, noise)));
    return blueprint;
  }

  /** Writes for this much mission time. */
  void run(long missionMs) {
    for (Site site : living) {
      boolean earth = site.name().equals(EARTH);
      long pause = earth ? 10 * World.MINUTE : World.HOUR;
      for (long at = world.random.nextLong(pause); at < missionMs; at += pause) {
        writeIn(at, site, earth ? EARTH_EDITS : 1);
      }
    }
    world.run((long) ((double) missionMs / world.speed));
  }

  /** Has Earth add this many more names, from half an hour on, a thousand every 100 ms. */
  void planBulk(int names) {
    for (int done = 0; done < names; done += BULK_EDITS) {
      writeIn(30 * World.MINUTE + done / 10, world.site(EARTH), BULK_EDITS);
    }
  }

  private void writeIn(long missionMs, Site site, int edits) {
    Name apex = Name.of(site.name() + ".");
    owed +=
        living.stream()
            .filter(
                other ->
                    !other.equals(site)
                        && ZonePattern.anyMatches(other.blueprint.replicate(), apex))
            .count();
    world.outside.schedule((long) ((double) missionMs / world.speed), () -> write(site, edits));
  }

  /** Whether every transaction reaches every living subscriber within this much mission time. */
  boolean settle(long missionMs) {
    return world.runUntil(() -> seen.size() == owed, (long) ((double) missionMs / world.speed));
  }

  List<Arrival> arrivals(boolean fromEarth) {
    Map<List<String>, Long> previous = new HashMap<>();
    List<Arrival> arrivals = new ArrayList<>();
    for (Seen each : seen) {
      if (each.origin.equals(EARTH) == fromEarth) {
        Written source = requireNonNull(written.get(each.origin)).get(each.index);
        long bytes = BYTES_A_MESSAGE + (long) BYTES_AN_EDIT * source.edits;
        long least =
            routes
                .route(each.origin, each.island, source.at, bytes, dead)
                .orElseThrow()
                .arrivalMs();
        long inTurn =
            previous.merge(
                List.of(each.origin, each.island),
                least,
                (before, alone) -> Math.max(alone, following(before, each.island, bytes)));
        arrivals.add(
            new Arrival(
                each.origin,
                each.island,
                source.at - World.START,
                each.at - source.at,
                least - source.at,
                inTurn - source.at));
      }
    }
    return arrivals;
  }

  /** When bytes can reach an island if they follow, from any neighbour, what came at that time. */
  private long following(long arrival, String island, long bytes) {
    Plan plan = routes.plan();
    long earliest = Long.MAX_VALUE;
    for (String from : plan.neighbours(island)) {
      if (!dead.contains(from)) {
        Hop hop = plan.carry(from, island, arrival, 0).orElseThrow();
        long left = arrival - (hop.arrivalMs() - hop.departureMs());
        earliest =
            Math.min(earliest, plan.carry(from, island, left, bytes).orElseThrow().arrivalMs());
      }
    }
    return earliest;
  }

  private void write(Site site, int edits) {
    List<Written> history = written.computeIfAbsent(site.name(), _ -> new ArrayList<>());
    List<Rr> added = new ArrayList<>();
    for (int i = 0; i < edits; i++) {
      added.add(
          RecordText.parse(
              "n%x.%s. 300 IN A 10.1.%d.%d"
                  .formatted(
                      world.random.nextInt(),
                      site.name(),
                      world.random.nextInt(256),
                      world.random.nextInt(256))));
    }
    history.add(new Written(world.now(), edits));
    var _ =
        site.machines()
            .getFirst()
            .gateway()
            .updater()
            .apply(List.of(new Transaction(Name.of(site.name() + "."), List.of(), added)));
  }

  private void watch(Site site) {
    var island = site.machines().getFirst().gateway().island();
    Ledger.Listener listener =
        new Ledger.Listener() {
          @Override
          public void committed(Name apex, Head before, Ledger.Owners owners) {
            String origin = apex.toString().replace(".", "");
            if (!origin.equals(site.name())) {
              long reached =
                  requireNonNull(island.state().zones().snapshot().get(apex)).head().sequence();
              for (long index = before.sequence(); index < reached; index++) {
                seen.add(new Seen(origin, site.name(), (int) index, world.now()));
              }
            }
          }

          @Override
          public void replaced(Name apex) {}
        };
    island.ledger().listen(listener);
  }
}
