package interisland.cluster.fence;

import interisland.cluster.log.Floor;
import interisland.cluster.log.Member;
import java.util.HashSet;
import java.util.Set;

/**
 * Says when a node that has no view yet may count with its floor. The register's lock guards it.
 *
 * <p>{@link Floor#enough} may be a view that one peer alone has built, and if that peer then dies,
 * nobody can answer. So the node first asks every other voter for its floor. Each round that relied
 * on this node also raised the floor of another voter, and a voter replies only once its own floor
 * is sure. The highest reply is therefore at least what this node has forgotten.
 */
final class FirstFloor {
  private static final int PATIENCE_BEATS = 4;

  private final long enough;
  private final Set<Member> unheard;
  private int beats;

  FirstFloor(String self, Floor given) {
    enough = given.enough();
    unheard = new HashSet<>(given.voters());
    unheard.removeIf(voter -> voter.name().equals(self));
  }

  long enough() {
    return enough;
  }

  /** The floor has been raised to what this voter replied to a probe from this process. */
  void heard(Member voter) {
    unheard.remove(voter);
  }

  boolean isSure(long floor) {
    return floor >= enough || unheard.isEmpty();
  }

  boolean isOverdueAfterBeat() {
    return ++beats >= PATIENCE_BEATS;
  }
}
