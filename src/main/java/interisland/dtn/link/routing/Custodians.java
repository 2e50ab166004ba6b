package interisland.dtn.link.routing;

import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Leg;
import interisland.federation.plan.Route;
import interisland.federation.plan.Routes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** The parties that are not just agents, and the hops between them. Immutable. */
public final class Custodians {
  private final Set<String> names = new HashSet<>();
  private final Routes routes;
  private final boolean hasAgents;

  public Custodians(Federation federation, Routes routes) {
    this.routes = routes;
    federation.parties().stream()
        .filter(party -> party.kind() != Party.Kind.AGENT)
        .forEach(party -> names.add(party.name()));
    hasAgents = names.size() < federation.parties().size();
  }

  /** Whether the plan has a hop from each of the two to the other, open or to come. */
  public boolean areJoined(String one, String other, long time) {
    return between(one, other, time).isPresent() && between(other, one, time).isPresent();
  }

  boolean contains(String party) {
    return names.contains(party);
  }

  /** The way between two custodians that meets no other: a contact, or a chain through agents. */
  Optional<Route> between(String from, String to, long time) {
    return between(from, to, time, Set.of());
  }

  Optional<Route> between(String from, String to, long time, Set<Leg> barred) {
    if (!hasAgents) {
      return routes
          .plan()
          .carry(from, to, time, 0)
          .filter(hop -> !barred.contains(hop.leg()))
          .map(hop -> new Route(List.of(hop)));
    }
    Set<String> others = new HashSet<>(names);
    others.remove(to);
    return routes.route(from, to, time, 0, others, barred);
  }

  /** All such ways that differ in one chosen link, quickest first. */
  List<Route> allBetween(String from, String to, long time, Function<List<Leg>, Leg> chosen) {
    List<Route> ways = new ArrayList<>();
    Set<Leg> barred = new HashSet<>();
    for (Route way; (way = between(from, to, time, Set.copyOf(barred)).orElse(null)) != null; ) {
      ways.add(way);
      barred.add(chosen.apply(way.legs()));
    }
    return ways;
  }
}
