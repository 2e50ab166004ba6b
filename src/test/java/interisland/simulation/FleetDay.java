package interisland.simulation;

import static interisland.simulation.World.HOUR;
import static interisland.simulation.World.MINUTE;
import static interisland.simulation.World.SECOND;

import interisland.base.codec.Json;
import interisland.base.health.Alarms;
import interisland.base.time.Scheduler;
import interisland.dns.Name;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Takes a {@link Fleet} through the events of a day in virtual time, and measures each. See
 * bench/fleet-day for its settings.
 */
public final class FleetDay {
  private static final int EDITS_A_CALL = 500;
  private static final long PATIENCE_MS = HOUR;

  private final Fleet fleet;
  private final World world;
  private final int names;
  private final Consumer<Map<String, Object>> report;
  private Map<String, Object> figures = new LinkedHashMap<>();

  FleetDay(int sites, int names, long seed, Consumer<Map<String, Object>> report) {
    this.names = names;
    this.report = report;
    fleet = new Fleet(sites, names, seed);
    world = fleet.world;
  }

  public static void main(String[] arguments) {
    int[] given = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    new FleetDay(
            given[0],
            given[1],
            given[3],
            each -> System.out.println(Json.MAPPER.valueToTree(each).toString()))
        .run(given[2]);
  }

  void run(int burst) {
    List<Site> all = List.copyOf(fleet.sites);
    List<Site> live =
        IntStream.range(0, all.size()).filter(i -> i % 11 == 0).mapToObj(all::get).toList();
    List<Site> cut = all.stream().filter(site -> !live.contains(site)).toList();
    measure("start", () -> world.run(20 * SECOND));
    measure("misses", () -> misses(all, 0));
    measure("updates", () -> updates(all));
    world.run(20 * SECOND);
    measure("idle", () -> world.run(MINUTE));
    measure("join", this::join);
    measure("burst", () -> burst(burst));
    measure("killed_leader", () -> killLeader(all));
    measure("cuts", () -> cut(cut, burst / 10));
    measure("idle_beside_silent", () -> world.run(MINUTE));
    measure("updates_beside_silent", () -> updates(live));
    measure("join_beside_silent", this::join);
    measure("return", () -> bringBack(cut));
    measure("end", this::settle);
  }

  /** Each site asks for one name that it does not hold. */
  private void misses(List<Site> sites, int host) {
    sites.forEach(site -> fleet.clients.ask(site.machines().getFirst(), Fleet.ON_DEMAND, host));
    note("answered_ms", fleet.await(sites, fleet.clients::isAnswered, PATIENCE_MS));
  }

  private void updates(List<Site> sites) {
    Map<Site, Long> worst = new HashMap<>();
    for (int i = 0; i < 5; i++) {
      world.run(3 * SECOND);
      fleet.edit(fleet.leader(), Fleet.SHARED, 1);
      fleet
          .await(sites, fleet::isCurrent, PATIENCE_MS)
          .forEach((site, ms) -> worst.merge(site, ms, Math::max));
    }
    note("current_ms", worst);
  }

  private void join() {
    Site novice = fleet.join();
    world.run(20 * SECOND);
    Site old = fleet.sites.getFirst();
    fleet.clients.ask(old.machines().getFirst(), Fleet.apex(novice.name()), 0);
    fleet.clients.ask(novice.machines().getFirst(), Fleet.apex(old.name()), 0);
  }

  private void burst(int edits) {
    for (int done = 0; done < edits; done += EDITS_A_CALL) {
      fleet.edit(fleet.leader(), Fleet.SHARED, Math.min(EDITS_A_CALL, edits - done));
    }
    note("current_ms", fleet.await(fleet.sites, fleet::isCurrent, PATIENCE_MS));
  }

  private void killLeader(List<Site> sites) {
    Machine leader = fleet.leader();
    leader.kill();
    misses(sites, names - 1);
    leader.start();
    world.run(10 * SECOND);
  }

  /** The sites go at different serials. Their hosts go on asking and updating. */
  private void cut(List<Site> sites, int edits) {
    int groups = 20;
    for (int group = 0; group < groups; group++) {
      for (int i = group; i < sites.size(); i += groups) {
        Site site = sites.get(i);
        Machine machine = site.machines().getFirst();
        fleet.cutOff(site, true);
        var _ =
            machine
                .gateway()
                .updater()
                .apply(fleet.clients.edits(Fleet.apex(site.name()), 1, world.random));
        Name apex =
            i % 7 == 0 ? Fleet.apex(sites.get((i + 1) % sites.size()).name()) : Fleet.ON_DEMAND;
        fleet.clients.ask(machine, apex, fleet.clients.anyHost(apex, world.random));
      }
      fleet.edit(fleet.leader(), Fleet.SHARED, Math.ceilDiv(edits, groups));
      fleet.edit(fleet.leader(), Fleet.ON_DEMAND, 1);
      world.run(SECOND);
    }
    world.run(MINUTE);
  }

  private void bringBack(List<Site> sites) {
    sites.forEach(site -> fleet.cutOff(site, false));
    note("current_ms", fleet.await(sites, fleet::isCurrent, PATIENCE_MS));
  }

  private void settle() {
    fleet.await(
        fleet.sites,
        site ->
            fleet.isCurrent(site)
                && fleet.clients.isAnswered(site)
                && fleet.clients.isCurrent(fleet.leader(), Fleet.apex(site.name())),
        PATIENCE_MS);
    figures.put("answers_checked", fleet.clients.answers);
    figures.put("tickets_answered", fleet.clients.tickets);
    figures.put(
        "alarms",
        world
            .machines()
            .flatMap(machine -> machine.alarms().active().stream())
            .collect(
                Collectors.groupingBy(Alarms.Alarm::kind, TreeMap::new, Collectors.counting())));
  }

  /** The longest wait at each rate of link. */
  private void note(String name, Map<Site, Long> waits) {
    Map<Long, Long> byRate = new TreeMap<>();
    waits.forEach((site, ms) -> byRate.merge(fleet.bitsPerSecond(site), ms, Math::max));
    figures.put(name, byRate);
  }

  /** Work takes no virtual time, so the real CPU time of headquarters' threads is given too. */
  private void measure(String event, Runnable work) {
    figures = new LinkedHashMap<>(Map.of("event", event));
    List<Site> sites = List.copyOf(fleet.sites);
    for (Site site : sites) {
      fleet.clients.ask(
          site.machines().getFirst(),
          Fleet.SHARED,
          fleet.clients.anyHost(Fleet.SHARED, world.random));
    }
    world
        .site(Fleet.HQ)
        .machines()
        .forEach(each -> each.life().threads().forEach(Scheduler.Host::meter));
    long[] bytes = sites.stream().mapToLong(fleet::bytes).toArray();
    long start = world.now();
    work.run();
    Arrays.setAll(bytes, i -> fleet.bytes(sites.get(i)) - bytes[i]);
    Arrays.sort(bytes);
    Machine leader = fleet.leader();
    figures.put("seconds", (world.now() - start) / SECOND);
    figures.put("median_link_bytes", bytes[bytes.length / 2]);
    figures.put(
        "leader_cpu_ms",
        leader.life().threads().stream().mapToLong(Scheduler.Host::cpuNanos).sum() / 1_000_000);
    figures.put("state_cpu_ms", leader.stateThread().cpuNanos() / 1_000_000);
    figures.put("longest_state_task_ms", leader.stateThread().longestNanos() / 1_000_000);
    report.accept(figures);
  }
}
