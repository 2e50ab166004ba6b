package interisland.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SwitchedTest {
  private static final List<Member> VOTERS =
      List.of(new Member("a", "a:1"), new Member("b", "b:1"), new Member("c", "c:1"));

  @Test
  void onlyAnEarlierCheckpointWithTheSameVotersMayLag() {
    Switched answer = new Switched(1, Switched.markOf(new Mark(90, 2, VOTERS), Map.of("z", 1L)));

    assertThat(answer.follows(new Mark(89, 2, VOTERS))).isTrue();
    assertThat(answer.follows(new Mark(90, 2, VOTERS))).isFalse();
    assertThat(answer.follows(new Mark(9, 1, VOTERS.subList(0, 1)))).isFalse();
    assertThat(new Switched(1, "").follows(new Mark(89, 2, VOTERS))).isFalse();
  }
}
