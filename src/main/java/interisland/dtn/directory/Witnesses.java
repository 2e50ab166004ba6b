package interisland.dtn.directory;

import interisland.dtn.link.routing.Topology;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Routes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The islands that can tell a restored island what it has forgotten. They are the nearest ones by
 * the plan, since any one of them may be the only one that heard an order. A party that was added
 * since the restore is no witness. The store's owner owns it.
 */
final class Witnesses {
  private final FederationState directory;
  private @Nullable Topology indexed;
  private List<String> keepers = List.of();

  /** By witness, the neighbours through which its statements can come. */
  private NavigableMap<String, Set<String>> bearers = new TreeMap<>();

  Witnesses(FederationState directory) {
    this.directory = directory;
  }

  /** A restore has made other parties the newcomers. */
  void restored() {
    indexed = null;
  }

  List<String> all() {
    index();
    return List.copyOf(bearers.keySet());
  }

  /** The sites that would store joins if no newcomer had taken their place. */
  List<String> keepers() {
    index();
    return keepers;
  }

  /**
   * The witnesses whose statements are not back. One working relay is enough to bring them.
   *
   * @param returned whether a neighbour has returned all that it has
   */
  List<String> unheard(Predicate<String> returned) {
    return all().stream()
        .filter(witness -> bearers.getOrDefault(witness, Set.of()).stream().noneMatch(returned))
        .toList();
  }

  @SuppressWarnings("ReferenceEquality") // comparing whole plans on every log entry would be slow
  private void index() {
    Topology topology = directory.topology();
    if (indexed == topology) {
      return;
    }
    indexed = topology;
    Federation known = directory.federation();
    List<Party> earlier =
        known.parties().stream()
            .filter(ForgottenJoins.isNewcomer(directory.store).negate())
            .toList();
    bearers = nearest(topology);
    bearers.keySet().retainAll(new HashSet<>(earlier.stream().map(Party::name).toList()));
    keepers = List.of();
    if (directory.isAuthority(directory.self)) {
      FleetIndex fleet =
          new FleetIndex(
              Amendments.inForce(new Federation(earlier, known.contacts())), directory.self);
      keepers = fleet.keepers;
    }
    bearers
        .keySet()
        .removeIf(island -> !hasWay(island, directory.self) || !hasWay(directory.self, island));
  }

  private boolean hasWay(String from, String to) {
    Routes routes = directory.topology().routes();
    // A search from each site of a fleet would take long.
    return routes.plan().hasContact(from, to) || routes.upstream(from, to, _ -> true).isPresent();
  }

  /** The islands with no other between them and this one, each with the first custodians to it. */
  private NavigableMap<String, Set<String>> nearest(Topology topology) {
    NavigableMap<String, Set<String>> nearest = new TreeMap<>();
    for (String first : beyond(topology, directory.self, Party.Kind.AGENT::equals)) {
      List<String> islands =
          topology.party(first).kind() == Party.Kind.ISLAND
              ? List.of(first)
              : beyond(topology, first, kind -> kind != Party.Kind.ISLAND);
      islands.forEach(island -> nearest.computeIfAbsent(island, _ -> new TreeSet<>()).add(first));
    }
    nearest.remove(directory.self);
    return nearest;
  }

  /** The parties that one has contacts with, straight or through those of the kinds to pass. */
  static List<String> beyond(Topology topology, String party, Predicate<Party.Kind> passed) {
    Set<String> seen = new HashSet<>(List.of(party));
    Deque<String> found = new ArrayDeque<>();
    for (Deque<String> open = new ArrayDeque<>(seen); !open.isEmpty(); ) {
      for (String next : topology.routes().plan().neighbours(open.remove())) {
        if (seen.add(next)) {
          (passed.test(topology.party(next).kind()) ? open : found).add(next);
        }
      }
    }
    return List.copyOf(found);
  }
}
