package interisland.cluster.raft;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** The voters' digests of one slice at one log position, and what follows from them. */
final class Comparison {
  enum Finding {
    /** Too few have spoken, and those agree. */
    NONE,
    /** This node is one of a majority. */
    AGREES,
    /** This node is to take the others' state. */
    ASTRAY,
    /** Members differ, and nothing says who is right. */
    DISPUTED
  }

  private final Map<Member, Map<String, Long>> digests = new HashMap<>();

  /** Those whose state is an unconfirmed copy; see {@link Provenance}. */
  private final Set<Member> copies = new HashSet<>();

  void add(Member member, PeerMessage.Digest digest) {
    digests.put(member, digest.parts());
    if (digest.copy()) {
      copies.add(member);
    }
  }

  /** The voters are those at the position, and this node's own digest must have been added. */
  Finding judge(Member self, List<Member> voters) {
    digests.keySet().retainAll(voters);
    int majority = voters.size() / 2 + 1;
    if (!digests.containsKey(self)) {
      return Finding.NONE;
    } else if (prevails(self, majority)) {
      return Finding.AGREES;
    } else if (voters.stream().anyMatch(voter -> prevails(voter, majority))
        || breaksTie(self, voters)) {
      return Finding.ASTRAY;
    }
    return differences().isEmpty() ? Finding.NONE : Finding.DISPUTED;
  }

  /**
   * Whether a majority has this member's digest. Where zones differ, it must outnumber the others
   * even without its copies, which may all have one source. Stores are judged by numbers alone,
   * since {@link #breaksTie} builds its majority from copies.
   */
  private boolean prevails(Member member, int majority) {
    int alike = alike(member);
    return alike >= majority
        && (!differences().contains(StateDigest.MACHINE)
            || originalsLike(member) > digests.size() - alike);
  }

  /** Whether every voter, or two that are no copies, have this member's digest. */
  boolean confirms(Member member, List<Member> voters) {
    return alike(member) == voters.size() || originalsLike(member) > 1;
  }

  private long originalsLike(Member member) {
    return digests.entrySet().stream()
        .filter(each -> each.getValue().equals(digests.get(member)))
        .filter(each -> !copies.contains(each.getKey()))
        .count();
  }

  /**
   * Versions that ran side by side may have left every store a little different, and the zones
   * equal. Then one voter that stands alone takes another's state, until there is a majority.
   */
  private boolean breaksTie(Member self, List<Member> voters) {
    return voters.size() > 2
        && digests.size() == voters.size()
        && !differences().contains(StateDigest.MACHINE)
        && voters.stream()
            .filter(voter -> alike(voter) == 1)
            .max(Comparator.comparing(Member::name))
            .filter(self::equals)
            .isPresent();
  }

  private int alike(Member member) {
    return Collections.frequency(digests.values(), digests.get(member));
  }

  /** The parts in which any two digests differ. */
  Set<String> differences() {
    Set<String> parts = new TreeSet<>();
    for (Map<String, Long> one : digests.values()) {
      for (Map<String, Long> other : digests.values()) {
        one.keySet().stream()
            .filter(part -> !Objects.equals(one.get(part), other.get(part)))
            .forEach(parts::add);
      }
    }
    return parts;
  }
}
