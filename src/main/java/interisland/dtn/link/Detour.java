package interisland.dtn.link;

import interisland.federation.plan.Leg;
import interisland.federation.plan.Route;
import interisland.federation.plan.Routes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What failed links mean for one destination.
 *
 * @param obstacles the failed links on the plan's way, on the usual one, and on those tried instead
 * @param route a way with no failed link, if the usual way has one and waiting for it looks slower
 */
record Detour(Set<Leg> obstacles, Optional<Route> route) {
  static Detour find(Topology topology, Outages outages, Route usual, long now) {
    Set<Leg> failed = outages.failed();
    Set<Leg> obstacles = new LinkedHashSet<>();
    if (failed.isEmpty()) {
      return new Detour(obstacles, Optional.empty());
    }
    Routes routes = topology.routes();
    String destination = usual.hops().getLast().to();
    List<Leg> blocking = among(failed, usual);
    obstacles.addAll(blocking);
    Optional<Route> clear = routes.route(topology.self(), destination, now);
    while (clear.isPresent()) {
      List<Leg> met = among(failed, clear.get());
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

  private static List<Leg> among(Set<Leg> failed, Route route) {
    return route.legs().stream().filter(failed::contains).toList();
  }
}
