package interisland.cluster.apply;

import static java.util.Objects.requireNonNull;

import interisland.cluster.log.Member;
import interisland.cluster.message.PeerMessage;
import interisland.cluster.message.StateDigest;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The voters' digests of one slice at one log position, and what follows from them. */
final class Comparison {
  enum Finding {
    /** Too few voters have sent a digest, and the digests so far agree. */
    NONE,
    /** This node is one of a majority. */
    AGREES,
    /** This node is to take the others' state. */
    ASTRAY,
    /** No two stores are alike, and this node is to take another's. */
    LOST_TIE,
    /** A majority agrees only with the help of copies, so either side may be right. */
    COPIES_DECIDE,
    /** Members differ, and nothing says who is right. */
    DISPUTED
  }

  private final Map<Member, Map<String, Long>> digests = new HashMap<>();

  /** The parts that each member has only as an unconfirmed copy; see {@link Provenance}. */
  private final Map<Member, Set<String>> copied = new HashMap<>();

  void add(Member member, PeerMessage.Digest digest) {
    digests.put(member, digest.parts());
    copied.put(member, digest.copied());
  }

  /**
   * Judges this node's digest, which must have been added, against those of the voters at the
   * compared position.
   */
  Finding judge(Member self, List<Member> voters) {
    digests.keySet().retainAll(voters);
    int majority = voters.size() / 2 + 1;
    if (!digests.containsKey(self)) {
      return Finding.NONE;
    } else if (prevails(self, majority)) {
      return Finding.AGREES;
    } else if (voters.stream().anyMatch(voter -> prevails(voter, majority))) {
      return Finding.ASTRAY;
    } else if (voters.stream().anyMatch(voter -> alike(voter) >= majority)) {
      return Finding.COPIES_DECIDE;
    } else if (breaksTie(self, voters)) {
      return Finding.LOST_TIE;
    }
    return differences().isEmpty() ? Finding.NONE : Finding.DISPUTED;
  }

  /**
   * Whether a majority has this member's digest. In one of the parts that differ, it must outnumber
   * the others even without its copies, which may all have one source.
   */
  private boolean prevails(Member member, int majority) {
    int alike = alike(member);
    Set<String> parts = differences();
    // Wrong zones are never excused by a difference in the store.
    Set<String> deciding =
        parts.contains(StateDigest.MACHINE) ? Set.of(StateDigest.MACHINE) : parts;
    return alike >= majority
        && (parts.isEmpty()
            || deciding.stream()
                .anyMatch(
                    part ->
                        like(member).filter(each -> isOwn(each, part)).count()
                            > digests.size() - alike));
  }

  /** Whether every voter, or two that have no copied part, have this member's digest. */
  boolean confirms(Member member, List<Member> voters) {
    return alike(member) == voters.size()
        || like(member).filter(each -> requireNonNull(copied.get(each)).isEmpty()).count() > 1;
  }

  private Stream<Member> like(Member member) {
    return digests.keySet().stream()
        .filter(each -> Objects.equals(digests.get(each), digests.get(member)));
  }

  private boolean isOwn(Member member, String part) {
    Set<String> parts = requireNonNull(copied.get(member));
    return !parts.contains(part)
        && (part.equals(StateDigest.MACHINE) || !parts.contains(Provenance.EVERY_TABLE));
  }

  /**
   * Versions that ran side by side may have left every store a little different, and the zones
   * equal. Then one voter that stands alone takes another's state, until there is a majority.
   */
  private boolean breaksTie(Member self, List<Member> voters) {
    return canBreakTie(voters)
        && voters.stream()
            .filter(voter -> alike(voter) == 1)
            .max(Comparator.comparing(Member::name))
            .filter(self::equals)
            .isPresent();
  }

  boolean canBreakTie(List<Member> voters) {
    return hasAllOfSeveral(voters) && !differences().contains(StateDigest.MACHINE);
  }

  /** Whether there are three voters or more, and all have spoken. */
  boolean hasAllOfSeveral(List<Member> voters) {
    return voters.size() > 2 && digests.size() == voters.size();
  }

  boolean hasSpoken(Member member) {
    return digests.containsKey(member);
  }

  /** The members whose digests differ from this member's, each with the parts that differ. */
  Map<Member, Set<String>> dissentFrom(Member member) {
    Map<Member, Set<String>> dissent = new HashMap<>();
    Map<String, Long> own = digests.get(member);
    if (own != null) {
      digests.forEach((other, digest) -> dissent.put(other, differences(List.of(own, digest))));
    }
    dissent.values().removeIf(Set::isEmpty);
    return dissent;
  }

  private int alike(Member member) {
    return Collections.frequency(digests.values(), digests.get(member));
  }

  /** The parts in which any two digests differ. */
  Set<String> differences() {
    return differences(digests.values());
  }

  private static Set<String> differences(Collection<Map<String, Long>> all) {
    Set<String> parts = new TreeSet<>();
    for (Map<String, Long> one : all) {
      for (Map<String, Long> other : all) {
        one.keySet().stream()
            .filter(part -> !Objects.equals(one.get(part), other.get(part)))
            .forEach(parts::add);
      }
    }
    return parts;
  }
}
