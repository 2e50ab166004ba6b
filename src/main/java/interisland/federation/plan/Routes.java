package interisland.federation.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Contact graph routing over a plan. Any thread may use it. Every result depends only on the plan
 * and the arguments, never on what was asked before, so it may steer replicated state.
 *
 * <p>One search gives the ways to all destinations, and serves for a slot of time. Leaving later
 * never arrives sooner, so its arrivals are a lower bound for the whole slot. A way is timed afresh
 * for each question, and is searched again only if it has slipped by more than a slot, which means
 * that it missed a window. So a route is never more than one slot from the best.
 */
public final class Routes {
  static final long SLOT_MS = 4000;
  private static final int MAX_CACHED_SEARCHES = 128;

  private record Search(
      String from, long time, long bytes, Set<String> avoid, Set<Leg> barred, boolean fewestHops) {
    Search at(long other) {
      return new Search(from, other, bytes, avoid, barred, fewestHops);
    }

    Search byFewestHops() {
      return new Search(from, time, bytes, avoid, barred, true);
    }
  }

  private final Plan plan;
  private final Map<Search, Tree> searches = new ConcurrentHashMap<>();
  private final Map<String, Tree> feedTrees = new ConcurrentHashMap<>();

  public Routes(List<Contact> contacts) {
    plan = new Plan(contacts);
  }

  /** How far apart the caps on the way may hold one feed's heartbeats, if so many take turns. */
  public long heartbeatPauseMs(String from, String to, long time, long feeds) {
    return (feeds + 1) // the names that are held on demand have heartbeats too
        * route(from, to, time).stream()
            .flatMap(route -> route.hops().stream())
            .flatMap(hop -> plan().currentOrNext(hop.from(), hop.to(), hop.departureMs()).stream())
            .mapToLong(Window::heartbeatPauseMs)
            .sum();
  }

  public Plan plan() {
    return plan;
  }

  /** The route on which a small message that is ready at this time arrives first. */
  public Optional<Route> route(String from, String to, long time) {
    return route(from, to, time, 0, Set.of());
  }

  /**
   * The route on which these bytes arrive first, if each party forwards them once it has them all.
   * Empty if there is none, or if both ends are the same. Searches are shared between equal sizes.
   */
  public Optional<Route> route(String from, String to, long time, long bytes, Set<String> avoid) {
    return route(from, to, time, bytes, avoid, Set.of());
  }

  /** The route on which a small message arrives first without crossing these links. */
  public Optional<Route> routeWithout(String from, String to, long time, Set<Leg> barred) {
    return route(from, to, time, 0, Set.of(), barred);
  }

  /** The route on which these bytes arrive first, without meeting these parties or links. */
  public Optional<Route> route(
      String from, String to, long time, long bytes, Set<String> avoid, Set<Leg> barred) {
    if (avoid.contains(to)) {
      return Optional.empty();
    }
    if (plan.isSpur(from, to)) {
      return plan.carry(from, to, time, bytes)
          .filter(hop -> !barred.contains(hop.leg()))
          .map(hop -> new Route(List.of(hop)));
    }
    long elapsed = Math.floorMod(time, SLOT_MS);
    Search search =
        new Search(from, time - elapsed, bytes, Set.copyOf(avoid), Set.copyOf(barred), false);
    Tree shared = search(search);
    if (shared.arrival(to) == Tree.NEVER || from.equals(to)) {
      return Optional.empty();
    }
    Optional<Route> route = follow(shared.path(to), time, bytes);
    if (route.isEmpty() || route.get().arrivalMs() > shared.arrival(to) + SLOT_MS) {
      search = search.at(time);
      route = follow(search(search).path(to), time, bytes);
    }
    if (route.isEmpty() || route.get().hops().size() <= 2) {
      return route;
    }
    // Arrivals are written into replicated state, so they are always those of the plain search.
    long arrival = route.get().arrivalMs();
    Optional<Route> shorter = follow(search(search.byFewestHops()).path(to), time, bytes);
    return shorter.isPresent() && shorter.get().arrivalMs() == arrival ? shorter : route;
  }

  /** When a small message that is ready at this time arrives. */
  public OptionalLong arrival(String from, String to, long time) {
    return from.equals(to)
        ? OptionalLong.of(time)
        : route(from, to, time).stream().mapToLong(Route::arrivalMs).findFirst();
  }

  /** When an immediate answer to a small message that is ready at this time would be back. */
  public OptionalLong roundTrip(String from, String to, long time) {
    OptionalLong there = arrival(from, to, time);
    return there.isPresent() ? arrival(to, from, there.getAsLong()) : there;
  }

  /**
   * The end of a round trip that avoids these parties both ways. Where there is no way round, it is
   * by the plan.
   */
  public OptionalLong roundTrip(String from, String to, long time, Set<String> avoid) {
    return route(from, to, time, 0, avoid)
        .flatMap(there -> route(to, from, there.arrivalMs(), 0, avoid))
        .map(back -> OptionalLong.of(back.arrivalMs()))
        .orElseGet(() -> roundTrip(from, to, time));
  }

  /**
   * Whom a party takes an origin's feed from: the nearest party on its way to the origin that can
   * serve feeds, or else the origin. It follows the links' typical latency, not the time, so it
   * changes only with the plan, and the answers for all parties form a tree. Empty for the origin
   * itself and for a party that no contacts lead to.
   */
  public Optional<String> upstream(String origin, String party, Predicate<String> canServe) {
    if (feedTrees.size() >= MAX_CACHED_SEARCHES) {
      feedTrees.clear();
    }
    Tree tree =
        feedTrees.computeIfAbsent(
            origin,
            _ ->
                new Tree(
                    plan, origin, 0, false, (direction, time) -> time + direction.typicalMs()));
    return tree.path(party).reversed().stream()
        .map(direction -> direction.from)
        .filter(candidate -> candidate.equals(origin) || canServe.test(candidate))
        .findFirst();
  }

  private Tree search(Search search) {
    if (searches.size() >= MAX_CACHED_SEARCHES) {
      searches.clear();
    }
    Tree.Crossing crossing =
        (direction, time) ->
            search.avoid.contains(direction.to) || search.barred.contains(direction.leg)
                ? Tree.NEVER
                : direction.carry(time, search.bytes).map(Hop::arrivalMs).orElse(Tree.NEVER);
    return searches.computeIfAbsent(
        search, _ -> new Tree(plan, search.from, search.time, search.fewestHops, crossing));
  }

  private static Optional<Route> follow(List<Direction> path, long time, long bytes) {
    List<Hop> hops = new ArrayList<>();
    for (Direction direction : path) {
      Optional<Hop> hop =
          direction.carry(hops.isEmpty() ? time : hops.getLast().arrivalMs(), bytes);
      if (hop.isEmpty()) {
        return Optional.empty();
      }
      hops.add(hop.get());
    }
    return hops.isEmpty() ? Optional.empty() : Optional.of(new Route(List.copyOf(hops)));
  }
}
