package interisland.node.admin;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms.Alarm;
import interisland.dtn.link.routing.Custodians;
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
import java.util.stream.Stream;

/** Judges by one plan whether an island can reach the others, and hears them. Immutable. */
final class Reach {
  /** An origin sends a heartbeat at least this often while its link is open. */
  private static final long QUIET_MS = Duration.ofMinutes(5).toMillis();

  /** It commits one this often. */
  private static final long BEAT_MS = Duration.ofMinutes(1).toMillis();

  /** A hub's feeds take turns. */
  private static final long HUB_QUIET_MS = Duration.ofHours(2).toMillis();

  /** Twice what each feed adds to a round of those turns. */
  private static final long HUB_TURN_MS = 30_000;

  private final String self;
  private final Routes routes;
  private final Custodians custodians;
  private final List<String> others;

  Reach(String self, Federation federation, Routes routes) {
    this.self = self;
    this.routes = routes;
    custodians = new Custodians(federation, routes);
    others =
        federation.parties().stream()
            .filter(party -> party.kind() == Party.Kind.ISLAND && !party.name().equals(self))
            .map(Party::name)
            .sorted()
            .toList();
  }

  /** The margin is how late a heartbeat may be. */
  List<Alarm> alarms(TransportStatus post, List<Pulse> pulses, long now, long marginMs) {
    Map<String, Long> lastHeard = post.lastHeard();
    List<Alarm> found =
        new ArrayList<>(
            LinkHealth.silent(
                self,
                post.neighbours(),
                link -> lastHeard.getOrDefault(link.neighbour(), 0L),
                custodians,
                now));
    Set<String> judged = new HashSet<>();
    found.forEach(alarm -> judged.add(alarm.subject()));
    List<String> cutOff = others.stream().filter(island -> !isConnected(island, now)).toList();
    if (!cutOff.isEmpty()) {
      found.add(LinkHealth.planEnded(self, cutOff));
      judged.addAll(cutOff);
    }
    Map<String, Long> heard = new HashMap<>();
    post.destinations().forEach(each -> heard.put(each.island(), each.heardAt()));
    Map<String, Long> feeds =
        pulses.stream().collect(Collectors.groupingBy(Pulse::upstream, Collectors.counting()));
    // Hubs go first, since a silent one accounts for every origin behind it.
    for (Pulse pulse : pulses.stream().sorted(Comparator.comparing(Reach::isPassedOn)).toList()) {
      if (judged.contains(pulse.origin()) || judged.contains(pulse.upstream())) {
        continue;
      }
      // A hub's own traffic says nothing of the origins behind it.
      long heardAt = Math.max(pulse.time(), heard.getOrDefault(pulse.origin(), 0L));
      long nextBeat = heardAt + QUIET_MS + marginMs;
      if (nextBeat < now) {
        nextBeat +=
            routes.heartbeatPauseMs(
                pulse.upstream(), self, now, feeds.getOrDefault(pulse.upstream(), 1L));
      }
      long turnMs =
          isPassedOn(pulse)
              ? Math.max(HUB_QUIET_MS, HUB_TURN_MS * feeds.getOrDefault(pulse.upstream(), 0L))
              : 0;
      Optional<Route> overdue =
          nextBeat + turnMs < now
              ? wayOfHeartbeat(pulse, nextBeat, turnMs)
                  .filter(route -> route.arrivalMs() + marginMs < now)
              : Optional.empty();
      if (overdue.isPresent()) {
        found.add(
            silent(pulse.origin(), lastHeard.getOrDefault(pulse.origin(), 0L), overdue.get()));
        judged.add(pulse.origin());
      }
    }
    return found;
  }

  /**
   * Whether the plan would have brought the heartbeat after this one before the time.
   *
   * @param feeds how many take turns on the way from the upstream
   */
  boolean isSuperseded(Pulse pulse, long feeds, long time) {
    long next =
        pulse.time() + BEAT_MS + routes.heartbeatPauseMs(pulse.upstream(), self, time, feeds);
    return wayOfHeartbeat(pulse, next, HUB_TURN_MS * feeds)
        .filter(route -> route.arrivalMs() < time)
        .isPresent();
  }

  /** The planned way of a heartbeat that is sent then, and waits so long for its turn at a hub. */
  private Optional<Route> wayOfHeartbeat(Pulse pulse, long sentAt, long turnMs) {
    if (!isPassedOn(pulse)) {
      return routes.route(pulse.origin(), self, sentAt);
    }
    return routes
        .route(pulse.origin(), pulse.upstream(), sentAt)
        .flatMap(
            toHub ->
                routes
                    .route(pulse.upstream(), self, toHub.arrivalMs() + turnMs)
                    .map(
                        onward ->
                            new Route(
                                Stream.concat(toHub.hops().stream(), onward.hops().stream())
                                    .toList())));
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
