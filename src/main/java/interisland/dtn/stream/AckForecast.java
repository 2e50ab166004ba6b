package interisland.dtn.stream;

import interisland.federation.plan.Hop;
import interisland.federation.plan.Leg;
import interisland.federation.plan.Route;
import interisland.federation.plan.Routes;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * All that tells a source how long an acknowledgement may take: the plan, and what is known to be
 * down.
 */
record AckForecast(Routes routes, Set<String> silent, Set<Leg> failed) {
  /** When the answer to a fragment that is ready at this time should be back. */
  OptionalLong roundTrip(String self, String island, long time) {
    OptionalLong usual = routes.roundTrip(self, island, time, silent);
    if (usual.isEmpty() || !isBlocked(self, island, time)) {
      return usual;
    }
    // The fragment goes as far as the failed link, waits there for as long as the detour would
    // take,
    // comes back and takes it.
    return detour(self, island, usual.getAsLong())
        .flatMap(waited -> routes.route(self, island, waited))
        .flatMap(returned -> detour(self, island, returned.arrivalMs()))
        .map(OptionalLong::of)
        .orElse(usual);
  }

  /** The parties that a fragment which is ready at this time should pass. */
  List<String> way(String self, String island, long time) {
    return routes.route(self, island, time, 0, silent).stream()
        .flatMap(route -> route.hops().stream())
        .map(Hop::to)
        .toList();
  }

  /** How long the slowest link after our own takes to carry these bytes, from this time on. */
  long carryingMs(String self, String island, long time, long bytes) {
    return routes.route(self, island, time).stream()
        .flatMap(route -> route.hops().stream().skip(1))
        .flatMap(
            hop ->
                routes.plan().carry(hop.from(), hop.to(), hop.departureMs(), bytes).stream()
                    .map(carried -> carried.arrivalMs() - hop.arrivalMs()))
        .reduce(0L, Math::max);
  }

  private boolean isBlocked(String self, String island, long time) {
    return !failed.isEmpty()
        && routes
            .route(self, island, time, 0, silent)
            .or(() -> routes.route(self, island, time))
            .filter(route -> !Collections.disjoint(route.legs(), failed))
            .isPresent();
  }

  private Optional<Long> detour(String self, String island, long time) {
    Set<Leg> reversed = failed.stream().map(Leg::reversed).collect(Collectors.toSet());
    return routes
        .routeWithout(self, island, time, failed)
        .flatMap(
            there ->
                routes
                    .routeWithout(island, self, there.arrivalMs(), reversed)
                    .or(() -> routes.route(island, self, there.arrivalMs())))
        .map(Route::arrivalMs);
  }
}
