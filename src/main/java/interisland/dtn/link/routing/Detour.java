package interisland.dtn.link.routing;

import interisland.federation.plan.Leg;
import interisland.federation.plan.Route;
import interisland.federation.plan.Routes;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What failed links mean for one destination.
 *
 * @param obstacles the failed links on the plan's way, on the usual one, and on those tried instead
 * @param route a way with no failed link, if the usual way has one and waiting for it looks slower
 */
public record Detour(Set<Leg> obstacles, Optional<Route> route) {
  public static Detour find(
      Topology topology, Outages outages, Set<String> silent, Route usual, long now) {
    Set<Leg> failed = outages.failed();
    Set<Leg> obstacles = new LinkedHashSet<>();
    if (failed.isEmpty()) {
      return new Detour(obstacles, Optional.empty());
    }
    Routes routes = topology.routes();
    String destination = usual.hops().getLast().to();
    Function<Route, List<Leg>> failedOn =
        way -> {
          // Our link to an agent is blamed by a guess, which must not cut off those who answer.
          boolean answers = topology.nextCustodian(way).filter(silent::contains).isEmpty();
          return way.legs().stream()
              .filter(failed::contains)
              .filter(leg -> !(answers && outages.isOursAndOnlySilent(leg)))
              .toList();
        };
    List<Leg> blocking = failedOn.apply(usual);
    obstacles.addAll(blocking);
    Optional<Route> clear = routes.route(topology.self(), destination, now);
    while (clear.isPresent()) {
      List<Leg> met = failedOn.apply(clear.get());
      if (met.isEmpty()) {
        break;
      }
      obstacles.addAll(met);
      clear = routes.routeWithout(topology.self(), destination, now, obstacles);
    }
    return new Detour(
        obstacles,
        clear.filter(
            way ->
                blocking.stream()
                    .anyMatch(
                        leg ->
                            way.arrivalMs()
                                < routes
                                    .arrival(leg.from(), destination, now + outages.lastsMs(leg))
                                    .orElse(Long.MAX_VALUE))));
  }

  /**
   * The links that are taken to have failed, as these neighbours are silent. On a way through
   * agents that is the last, which serves nobody else, unless blaming the first leaves a quicker
   * detour.
   */
  public static Set<Leg> blamed(Topology topology, Set<String> silent, long now) {
    Set<Leg> blamed = new HashSet<>();
    silent.forEach(neighbour -> blamed.addAll(ends(topology, neighbour, List::getLast, now)));
    for (String neighbour : silent) {
      Set<Leg> last = ends(topology, neighbour, List::getLast, now);
      Set<Leg> first = ends(topology, neighbour, List::getFirst, now);
      if (!first.equals(last)) {
        Set<Leg> instead = new HashSet<>(blamed);
        instead.removeAll(last);
        instead.addAll(first);
        if (arrival(topology, neighbour, instead, now)
            < arrival(topology, neighbour, blamed, now)) {
          blamed.clear();
          blamed.addAll(instead);
        }
      }
    }
    return blamed;
  }

  private static Set<Leg> ends(
      Topology topology, String neighbour, Function<List<Leg>, Leg> end, long now) {
    List<Route> ways = topology.custodians().allBetween(topology.self(), neighbour, now, end);
    return ways.isEmpty()
        ? Set.of(new Leg(topology.self(), neighbour))
        : ways.stream().map(Route::legs).map(end).collect(Collectors.toSet());
  }

  private static long arrival(Topology topology, String to, Set<Leg> barred, long now) {
    return topology
        .routes()
        .routeWithout(topology.self(), to, now, Set.copyOf(barred))
        .map(Route::arrivalMs)
        .orElse(Long.MAX_VALUE);
  }
}
