package interisland.cluster.raft;

import interisland.cluster.log.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Finds a follower that hears its leader, but is not heard. It asks for no pre-votes, so the leader
 * must tell it. The raft loop owns it.
 */
final class OneWayCuts {
  /** A silence this long counts as a gap. An idle leader's heartbeats come more often. */
  private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final long STEADY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private long heardNanos;
  private long steadySinceNanos;

  OneWayCuts(long now) {
    heardNanos = now;
    steadySinceNanos = now;
  }

  /**
   * For a leader: the followers that had been silent for some time when a majority last replied. A
   * leader that is slow or deaf itself finds none.
   *
   * @param replied when each other voter last did
   */
  static List<Member> unheard(Map<Member, Long> replied, long silence) {
    if (replied.isEmpty()) {
      return List.of();
    }
    List<Long> latestFirst = replied.values().stream().sorted(Comparator.reverseOrder()).toList();
    long byMajority = latestFirst.get((replied.size() - 1) / 2);
    return replied.keySet().stream()
        .filter(follower -> byMajority - replied.getOrDefault(follower, byMajority) >= silence)
        .toList();
  }

  /** For a follower: notes a message from its leader. */
  void heardLeader(long now) {
    if (now - heardNanos > GAP_NANOS) {
      steadySinceNanos = now;
    }
    heardNanos = now;
  }

  /**
   * Whether the leader's word that this node is unheard shows a cut. After a pause, or a cut that
   * has healed, it may only have waited in a queue.
   */
  boolean isBelieved(long now) {
    heardLeader(now);
    return now - steadySinceNanos >= STEADY_NANOS;
  }
}
