package interisland.cluster.raft;

import interisland.cluster.log.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How well a leader's followers get on, as their acknowledgements say, and whether one of them
 * would lead better. The raft loop owns it.
 */
final class Followers {
  /**
   * How a node gets on.
   *
   * @param syncMicros what a sync of its log now takes; 0 if unknown
   */
  record Fitness(long applied, long syncMicros) {}

  private record Heard(Fitness fitness, long nanos) {}

  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long SLOW_SYNC_MICROS = 10_000;
  private static final int SLOWER = 4;
  private static final int FAR_ENTRIES = 64;

  /** Fewer entries say too little of a disk, unless their syncs have taken this long together. */
  private static final int LEAST_ENTRIES = 8;

  private static final long TELLING_MICROS = 1_000_000;

  private final Map<Member, Heard> heard = new HashMap<>();
  private int doubts;
  private long doubtedSince;
  private long judgedAt;

  void heard(Member follower, Fitness fitness, long now) {
    heard.put(follower, new Heard(fitness, now));
  }

  /** How far enough followers have applied to make a majority with the leader. */
  long appliedByMajority(List<Member> voters) {
    if (voters.size() == 1) {
      return Long.MAX_VALUE;
    }
    return voters.stream()
        .flatMap(voter -> Stream.ofNullable(heard.get(voter)))
        .map(last -> last.fitness().applied())
        .sorted(Comparator.reverseOrder())
        .skip(voters.size() / 2 - 1)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * A voter that has for some time synced or applied much faster than the leader, if there is one.
   * It weighs that once for each commit.
   *
   * @param able whether a follower holds nearly all of the log, and has room for more
   */
  @Nullable Member successor(Fitness own, long committed, Predicate<Member> able, long now) {
    if (committed == judgedAt) {
      return null;
    }
    judgedAt = committed;
    Member best = null;
    for (Map.Entry<Member, Heard> each : heard.entrySet()) {
      if (now - each.getValue().nanos() < FRESH_NANOS
          && isFitter(each.getValue().fitness(), own)
          && able.test(each.getKey())
          && (best == null || each.getKey().name().compareTo(best.name()) < 0)) {
        best = each.getKey();
      }
    }
    doubtedSince = doubts == 0 ? now : doubtedSince;
    doubts = Math.clamp(doubts + (best == null ? -1L : 1L), 0, LEAST_ENTRIES);
    boolean proven = doubts == LEAST_ENTRIES || doubts * own.syncMicros() >= TELLING_MICROS;
    if (!proven || now - doubtedSince < PATIENCE_NANOS) {
      return null;
    }
    doubts = 0;
    return best;
  }

  private static boolean isFitter(Fitness other, Fitness own) {
    return other.syncMicros() > 0
        && !isSlower(other, own)
        && (isSlower(own, other) ? !isBehind(other, own) : isBehind(own, other));
  }

  private static boolean isSlower(Fitness one, Fitness other) {
    return one.syncMicros() > Math.max(SLOW_SYNC_MICROS, SLOWER * other.syncMicros());
  }

  private static boolean isBehind(Fitness one, Fitness other) {
    return one.applied() < other.applied() - FAR_ENTRIES;
  }
}
