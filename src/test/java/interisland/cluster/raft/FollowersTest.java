package interisland.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.log.Member;
import interisland.cluster.raft.Followers.Fitness;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class FollowersTest {
  private static final Member FOLLOWER = new Member("b", "b:1");

  /** Commits every 100 ms for a minute. Gives the ms until the leader hands over, or -1. */
  private static long handsOverAfter(IntToLongFunction leadersMs, long followersMs) {
    Followers followers = new Followers();
    for (int entry = 1; entry <= 600; entry++) {
      long now = entry * 100_000_000L;
      followers.heard(FOLLOWER, new Fitness(entry, followersMs * 1000), now);
      Fitness own = new Fitness(entry, leadersMs.applyAsLong(entry) * 1000);
      if (FOLLOWER.equals(followers.successor(own, entry, _ -> true, now))) {
        return entry * 100L;
      }
    }
    return -1;
  }

  @Test
  void aLeaderOnASlowDiskHandsOverSoon() {
    assertThat(handsOverAfter(_ -> 90, 1)).isBetween(2000L, 2200L);
    assertThat(handsOverAfter(entry -> entry % 4 == 0 ? 1 : 90, 1)).isBetween(2000L, 2300L);
  }

  @Test
  void butNotForAHiccupNorToOneAsSlowOrOfAnEarlierVersion() {
    assertThat(handsOverAfter(entry -> entry % 50 < 10 ? 900 : 1, 1)).isEqualTo(-1);
    assertThat(handsOverAfter(_ -> 9, 1)).isEqualTo(-1);
    assertThat(handsOverAfter(_ -> 90, 40)).isEqualTo(-1);
    assertThat(handsOverAfter(_ -> 90, 0)).isEqualTo(-1);
  }
}
