package interisland.cluster.raft;

import interisland.base.store.Keyspace;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The members whose state differs from this node's where nothing says who is right. The node cannot
 * be sure of those parts, so it answers nothing from them. A member that falls silent has not been
 * refuted, and stays. The raft loop owns it, except as noted.
 */
final class Dissent {
  private final Map<Member, Set<String>> differing = new HashMap<>();
  private final Runnable changed;
  private volatile Set<String> parts = Set.of();

  Dissent(Runnable changed) {
    this.changed = changed;
  }

  /** Takes the parts in which each of some members now differs. */
  void add(Map<Member, Set<String>> differences) {
    differing.putAll(differences);
    update();
  }

  void drop(Predicate<Member> settled) {
    if (differing.keySet().removeIf(settled)) {
      update();
    }
  }

  private void update() {
    parts =
        differing.values().stream().flatMap(Set::stream).collect(Collectors.toUnmodifiableSet());
    changed.run();
  }

  /** Any thread may call this and the next three. */
  Set<String> parts() {
    return parts;
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  boolean coversZones() {
    return parts.contains(StateDigest.MACHINE);
  }

  boolean covers(Keyspace keyspace) {
    return !isEmpty() && parts.stream().anyMatch(keyspace::hasTable);
  }
}
