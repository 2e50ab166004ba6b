package interisland.dtn.link.hop;

import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.frame.Flow;
import interisland.dtn.link.routing.Topology;
import interisland.federation.plan.Route;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** What neighbours have said that they have no room for, and the ways round them. */
final class FullNeighbours {
  private record Round(Route usual, Optional<Route> route) {}

  private final Map<String, Set<Flow>> refused = new HashMap<>();
  private final Map<CustodyQueue, Round> rounds = new HashMap<>();

  /** Returns whether that is news. */
  boolean set(String neighbour, Set<Flow> flows) {
    if (flows.equals(refusedBy(neighbour))) {
      return false;
    }
    refused.compute(neighbour, (_, _) -> flows.isEmpty() ? null : flows);
    rounds.clear();
    return true;
  }

  void clear() {
    refused.clear();
    rounds.clear();
  }

  Set<Flow> refusedBy(String neighbour) {
    return refused.getOrDefault(neighbour, Set.of());
  }

  /** A shared lane is never held back. Its packets that name a refused island are split. */
  boolean refuses(String neighbour, CustodyQueue lane, Topology topology) {
    Set<Flow> flows = refused.get(neighbour);
    return flows != null
        && !lane.shared()
        && topology.has(lane.destination())
        && flows.contains(new Flow(topology.number(lane.destination()), lane.priority()));
  }

  /**
   * The quickest route that passes no neighbour that is silent or refuses the lane. If there is
   * none onward, it leads back to the last custodian, which then avoids us in turn.
   */
  Optional<Route> round(
      CustodyQueue lane, Route usual, Set<String> silent, Topology topology, long now) {
    Round last = rounds.get(lane);
    if (last == null || !last.usual.equals(usual)) {
      Set<String> closed =
          refused.keySet().stream()
              .filter(each -> refuses(each, lane, topology))
              .collect(Collectors.toCollection(HashSet::new));
      closed.addAll(silent);
      Set<String> orBehind = new HashSet<>(closed);
      orBehind.add(lane.previous());
      orBehind.remove(topology.self());
      last =
          new Round(
              usual,
              route(lane, orBehind, topology, now).or(() -> route(lane, closed, topology, now)));
      rounds.put(lane, last);
    }
    return last.route;
  }

  private static Optional<Route> route(
      CustodyQueue lane, Set<String> avoid, Topology topology, long now) {
    return topology.routes().route(topology.self(), lane.destination(), now, 0, avoid);
  }
}
