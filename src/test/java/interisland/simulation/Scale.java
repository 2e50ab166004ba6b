package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.Json;
import interisland.node.config.Scenario;
import interisland.tools.lab.FederationSketch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Measures a generated federation in virtual time, and prints one line of JSON. See
 * bench/federation/simulate for its settings.
 */
public final class Scale {
  private Scale() {}

  public static void main(String[] arguments) throws IOException {
    Map<String, String> given = new HashMap<>();
    Arrays.stream(arguments)
        .map(each -> each.split("="))
        .forEach(pair -> given.put(pair[0], pair[1]));
    int islands = Integer.parseInt(given.getOrDefault("islands", "10"));
    double speed = Double.parseDouble(given.getOrDefault("speed", "10"));
    long seed = Long.parseLong(given.getOrDefault("seed", "1"));
    long hours = Long.parseLong(given.getOrDefault("hours", "4"));
    int nodes = Integer.parseInt(given.getOrDefault("nodes", "1"));
    var sketch = new FederationSketch(islands, nodes, 1000, 10, 0.01, 0, speed, seed);
    Scenario scenario = Scenario.read(sketch.write(Path.of(requireNonNull(given.get("dir")))));
    int followers = Integer.parseInt(given.getOrDefault("followers", "30")) * sketch.hubs();
    World world = new World(Traffic.blueprint(scenario, followers), seed).start();

    Set<String> dead = new TreeSet<>(List.of(given.getOrDefault("dead", "").split(",")));
    dead.forEach(party -> world.space().cutOff(party, true));
    Traffic traffic = new Traffic(world, dead);
    Breakdown breakdown = new Breakdown(world);
    long started = System.nanoTime();
    traffic.planBulk(Integer.parseInt(given.getOrDefault("bulk", "0")));
    traffic.run(hours * World.HOUR);
    Map<String, Object> result = new LinkedHashMap<>(given);
    result.remove("dir");
    result.put("link_bytes", linkBytes(world));
    result.put("busiest_link_bytes", busiestLinkBytes(world));
    result.put("hubs_to_orbiters", new TreeMap<>(breakdown.shares));
    result.put("log_entries", logEntries(world));
    result.put("seconds", (System.nanoTime() - started) / 1_000_000_000);
    result.put("converged", traffic.settle(12 * World.HOUR));
    result.put("from_earth", summary(traffic.arrivals(true)));
    result.put("from_others", summary(traffic.arrivals(false)));
    result.put(
        "alarms",
        world
            .machines()
            .flatMap(machine -> machine.alarms().active().stream().map(a -> machine + " " + a))
            .limit(10)
            .toList());
    System.out.println(Json.MAPPER.writeValueAsString(result));
  }

  /** The mean bytes on each kind of hop, its two sides together. */
  private static Map<String, Long> linkBytes(World world) {
    Map<String, Long> means = new TreeMap<>();
    kinds(world)
        .forEach(
            (kind, ways) ->
                means.put(
                    kind, 2 * ways.stream().mapToLong(Space.Direction::bytes).sum() / ways.size()));
    return means;
  }

  /** The most bytes on any one link of each kind. */
  static Map<String, Long> busiestLinkBytes(World world) {
    Map<String, Long> most = new TreeMap<>();
    kinds(world)
        .forEach((kind, ways) -> ways.forEach(way -> most.merge(kind, way.bytes(), Math::max)));
    return most;
  }

  private static Map<String, List<Space.Direction>> kinds(World world) {
    return world.space().directions().stream()
        .collect(Collectors.groupingBy(way -> kind(way.from) + ">" + kind(way.to)));
  }

  private static Map<String, Double> logEntries(World world) {
    return world
        .machines()
        .collect(
            Collectors.groupingBy(
                machine -> kind(machine.site.name()),
                TreeMap::new,
                Collectors.averagingLong(
                    machine -> machine.gateway().island().state().view().position())));
  }

  private static String kind(String party) {
    return party.replaceAll("\\d.*", "");
  }

  private static Map<String, Object> summary(List<Traffic.Arrival> arrivals) {
    double[] ratios = arrivals.stream().mapToDouble(Traffic.Arrival::ratio).sorted().toArray();
    long[] late =
        arrivals.stream().mapToLong(each -> each.tookMs() - each.leastMs()).sorted().toArray();
    Map<String, Object> summary = new LinkedHashMap<>();
    summary.put("count", ratios.length);
    summary.put("over_target", Arrays.stream(ratios).filter(ratio -> ratio > 1.2).count());
    DoubleSummaryStatistics inTurn =
        arrivals.stream().mapToDouble(Traffic.Arrival::ratioInTurn).summaryStatistics();
    summary.put(
        "over_target_in_turn", arrivals.stream().filter(each -> each.ratioInTurn() > 1.2).count());
    summary.put("ratio_in_turn_p100", Math.round(inTurn.getMax() * 1000) / 1000.0);
    summary.put("ratio_in_turn_p0", Math.round(inTurn.getMin() * 1000) / 1000.0);
    for (int percent : new int[] {50, 99, 100}) {
      int rank = (ratios.length - 1) * percent / 100;
      summary.put("ratio_p" + percent, Math.round(ratios[rank] * 1000) / 1000.0);
      summary.put("late_ms_p" + percent, late[rank]);
    }
    summary.put(
        "worst",
        arrivals.stream()
            .sorted(Comparator.comparingLong(each -> each.leastMs() - each.tookMs()))
            .limit(3)
            .map(Object::toString)
            .toList());
    return summary;
  }
}
