package interisland.cluster.message;

import interisland.base.store.Keyspace;
import interisland.cluster.log.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The members whose state differs from this node's where nothing says who is right. The node cannot
 * be sure of those parts, so it answers nothing from them. A member that falls silent has not been
 * refuted, and stays.
 *
 * <p>A node that has just come may hold either side of a dispute, so it also borrows the doubts of
 * its peers. The raft loop owns it, except as noted.
 */
public final class Dissent {
  private final Map<Member, Set<String>> differing = new HashMap<>();
  private final Map<Member, Set<String>> borrowed = new HashMap<>();
  private final Runnable changed;
  private volatile Set<String> parts = Set.of();

  public Dissent(Runnable changed) {
    this.changed = changed;
  }

  /** Takes the parts in which each of some members now differs. */
  public void add(Map<Member, Set<String>> differences) {
    differing.putAll(differences);
    update();
  }

  public void drop(Predicate<Member> settled) {
    if (differing.keySet().removeIf(settled)) {
      update();
    }
  }

  /** Takes the parts that a peer now doubts, which may be none. */
  public void borrow(Member peer, Set<String> doubted) {
    if (!doubted.equals(borrowed.getOrDefault(peer, Set.of()))) {
      borrowed.put(peer, doubted);
      update();
    }
  }

  public void giveBack(Predicate<Member> lender) {
    if (borrowed.keySet().removeIf(lender)) {
      update();
    }
  }

  /** The parts in which this node has seen a difference for itself. */
  public Set<String> seen() {
    return union(differing.values().stream());
  }

  private void update() {
    parts = union(Stream.concat(differing.values().stream(), borrowed.values().stream()));
    changed.run();
  }

  private static Set<String> union(Stream<Set<String>> sets) {
    return sets.flatMap(Set::stream).collect(Collectors.toUnmodifiableSet());
  }

  /** Any thread may call this and the next three. */
  public Set<String> parts() {
    return parts;
  }

  public boolean isEmpty() {
    return parts.isEmpty();
  }

  public boolean coversZones() {
    return parts.contains(StateDigest.MACHINE);
  }

  public boolean covers(Keyspace keyspace) {
    return !isEmpty() && parts.stream().anyMatch(keyspace::hasTable);
  }
}
