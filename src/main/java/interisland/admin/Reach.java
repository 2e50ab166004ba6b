package interisland.admin;

import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.health.Alarms.Alarm;
import interisland.plan.Route;
import interisland.plan.Routes;
import interisland.post.PostStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Judges by one plan whether an island can reach the others, and hears them. Immutable. */
final class Reach {
  /** An upstream sends a heartbeat at least this often while its link is open. */
  private static final long QUIET_MS = Duration.ofMinutes(5).toMillis();

  final Routes routes;
  final Federation federation;
  private final String self;
  private final List<String> others;

  /** The islands that feeds come from. Only they are sure to speak unasked. */
  private final List<String> upstreams;

  Reach(String self, Federation federation, Routes routes) {
    this.self = self;
    this.federation = federation;
    this.routes = routes;
    Set<String> islands =
        federation.parties().stream()
            .filter(party -> party.kind() == Party.Kind.ISLAND)
            .map(Party::name)
            .collect(Collectors.toSet());
    others = islands.stream().filter(name -> !name.equals(self)).sorted().toList();
    upstreams =
        others.stream()
            .flatMap(origin -> routes.upstream(origin, self, islands::contains).stream())
            .distinct()
            .toList();
  }

  /**
   * @param watchedSince stands in for the last word of an island that was never heard
   * @param marginMs how late a heartbeat may be
   */
  List<Alarm> alarms(PostStatus post, long now, long watchedSince, long marginMs) {
    List<Alarm> found =
        new ArrayList<>(LinkHealth.silent(self, post.neighbours(), routes.plan(), now));
    List<String> cutOff = others.stream().filter(island -> !isConnected(island, now)).toList();
    if (!cutOff.isEmpty()) {
      found.add(LinkHealth.planEnded(self, cutOff));
    }
    Map<String, Long> heard = new HashMap<>();
    post.destinations().forEach(each -> heard.put(each.island(), each.heardAt()));
    for (String island : upstreams) {
      if (cutOff.contains(island) || found.stream().anyMatch(a -> a.subject().equals(island))) {
        continue;
      }
      long heardAt = heard.getOrDefault(island, 0L);
      routes
          .route(island, self, (heardAt == 0 ? watchedSince : heardAt) + QUIET_MS + marginMs)
          .filter(route -> route.arrivalMs() + marginMs < now)
          .ifPresent(route -> found.add(silent(island, heardAt, route)));
    }
    return found;
  }

  /** Most links run both ways, which saves a search from each island. */
  private boolean isConnected(String island, long now) {
    Optional<Route> there = routes.route(self, island, now);
    return there.isPresent()
        && (there.get().hops().stream()
                .noneMatch(hop -> LinkHealth.hasEnded(routes.plan(), hop.from(), hop.to(), now))
            || routes.arrival(island, self, now).isPresent());
  }

  private static Alarm silent(String island, long heardAt, Route route) {
    return new Alarm(
        "island-silent",
        island,
        "nothing has come from %s, though planned contacts have passed%s. Its zones are served, and age. Check that it runs, and each link on the way: %s"
            .formatted(
                island,
                LinkHealth.lastHeard(heardAt),
                route.hops().stream()
                    .map(hop -> hop.from() + " to " + hop.to())
                    .collect(Collectors.joining(", "))));
  }
}
