package interisland.node.admin;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms.Alarm;
import interisland.dtn.stream.TransportStatus;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Route;
import interisland.federation.plan.Routes;
import interisland.replication.feed.Pulse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Judges by one plan whether an island can reach the others, and hears them. Immutable. */
final class Reach {
  /** An origin sends a heartbeat at least this often while its link is open. */
  private static final long QUIET_MS = Duration.ofMinutes(5).toMillis();

  /** A hub's feeds take turns. */
  private static final long HUB_QUIET_MS = Duration.ofHours(2).toMillis();

  private final String self;
  private final Routes routes;
  private final List<String> others;

  Reach(String self, Federation federation, Routes routes) {
    this.self = self;
    this.routes = routes;
    others =
        federation.parties().stream()
            .filter(party -> party.kind() == Party.Kind.ISLAND && !party.name().equals(self))
            .map(Party::name)
            .sorted()
            .toList();
  }

  /** The margin is how late a heartbeat may be. */
  List<Alarm> alarms(TransportStatus post, List<Pulse> pulses, long now, long marginMs) {
    List<Alarm> found =
        new ArrayList<>(LinkHealth.silent(self, post.neighbours(), routes.plan(), now));
    Set<String> judged = new HashSet<>();
    found.forEach(alarm -> judged.add(alarm.subject()));
    List<String> cutOff = others.stream().filter(island -> !isConnected(island, now)).toList();
    if (!cutOff.isEmpty()) {
      found.add(LinkHealth.planEnded(self, cutOff));
      judged.addAll(cutOff);
    }
    Map<String, Long> heard = new HashMap<>();
    post.destinations().forEach(each -> heard.put(each.island(), each.heardAt()));
    // Each upstream is judged by one feed: its own, or else the liveliest that it passes on.
    Comparator<Pulse> order =
        Comparator.comparing(Reach::isPassedOn).thenComparingLong(pulse -> -pulse.time());
    for (Pulse pulse : pulses.stream().sorted(order).toList()) {
      if (judged.add(pulse.upstream())) {
        long heardAt = Math.max(pulse.time(), heard.getOrDefault(pulse.upstream(), 0L));
        long nextBeat = heardAt + (isPassedOn(pulse) ? HUB_QUIET_MS : QUIET_MS) + marginMs;
        if (nextBeat < now) {
          routes
              .route(pulse.origin(), self, nextBeat)
              .filter(route -> route.arrivalMs() + marginMs < now)
              .ifPresent(route -> found.add(silent(pulse.origin(), heardAt, route)));
        }
      }
    }
    return found;
  }

  List<String> others() {
    return others;
  }

  private static boolean isPassedOn(Pulse pulse) {
    return !pulse.origin().equals(pulse.upstream());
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
        AlarmKind.ISLAND_SILENT,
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
