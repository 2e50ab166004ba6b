package interisland.replication.feed;

import interisland.dns.Name;
import interisland.replication.feed.wire.Control;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The islands that we have seen lose each suffix since we last had it ourselves. A later owner may
 * not know of them, as an island that is cut off hears several moves as one.
 */
record Trails(List<Trail> all) {
  /** It stands for the names under its suffix that no narrower trail has. */
  record Trail(Name suffix, List<String> islands) {}

  /** Takes a change from these owners to those of the topology. */
  void moved(Map<Name, String> before, FeedTopology topology, String self) {
    Set<Name> suffixes = new TreeSet<>(before.keySet());
    suffixes.addAll(topology.suffixes().keySet());
    all.forEach(trail -> suffixes.add(trail.suffix));
    Trails earlier = new Trails(new ArrayList<>(all));
    all.clear();
    for (Name suffix : suffixes.stream().sorted(Comparator.comparingInt(Name::length)).toList()) {
      Set<String> seen = new TreeSet<>(earlier.at(suffix));
      String old = FeedTopology.owner(before, suffix);
      String owner = topology.owner(suffix);
      if (self.equals(owner)) {
        seen.clear();
      } else if (old != null && owner != null && !old.equals(owner) && !old.equals(self)) {
        seen.add(old);
      }
      List<String> islands = List.copyOf(seen);
      if (!islands.equals(at(suffix))) {
        all.add(new Trail(suffix, islands));
      }
    }
  }

  /** The islands that had a suffix, or a part of it. */
  Stream<Control.Former> formers(Name suffix) {
    return Stream.concat(
            Stream.of(suffix), all.stream().map(Trail::suffix).filter(s -> s.isWithin(suffix)))
        .flatMap(part -> at(part).stream().map(island -> new Control.Former(part, island)));
  }

  private List<String> at(Name name) {
    return all.stream()
        .filter(trail -> name.isWithin(trail.suffix))
        .max(Comparator.comparingInt(trail -> trail.suffix.length()))
        .map(Trail::islands)
        .orElse(List.of());
  }
}
