package interisland.cluster.member;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryDisk;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.log.ClusterStatus;
import interisland.cluster.member.SimulatedIsland.Node;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An emptied node is refilled though its source is slow, and keeps losing the lead. */
class SlowRefillTest {
  private final SimulatedIsland island = new SimulatedIsland(1, 3, CheckpointPolicy.DEFAULT);

  /** The one follower stalls again and again, for long enough that the leader steps down. */
  @ParameterizedTest
  @CsvSource({"5000, 8", "8000, 12", "12000, 75"})
  void electionsDoNotBeginARefillAgain(int backgroundMs, int stalls) {
    island.assertConverges();
    List<Node> followers = island.followers();
    Node emptied = followers.getFirst();
    List<Node> others = List.of(island.leader(), followers.getLast());
    int term = island.leader().log.status().term();
    others.forEach(node -> node.backgroundMs = backgroundMs);
    emptied.restartOn(new MemoryDisk());
    for (int stall = 0; stall < stalls && !emptied.serves(); stall++) {
      Node follower = others.get(1 - others.indexOf(island.leader()));
      island.run(700);
      follower.raft.pause();
      island.run(1200);
      follower.raft.resume();
    }
    assertThat(island.leader().log.status().term()).isGreaterThan(term + 1);
    assertThat(emptied.condition()).isEqualTo(ClusterStatus.Condition.RUNNING);
    others.forEach(node -> node.backgroundMs = 0);
    island.assertConverges();
  }

  @Test
  void aDraftWaitsForEffectsForAsLongAsItLoads() {
    island.assertConverges();
    Node follower = island.followers().getFirst();
    follower.kill();
    island.isolate(follower);
    follower.start();
    follower.machine.loading = true;

    island.run(5000);
    assertThat(follower.machine.position).isZero();

    follower.machine.loading = false;
    island.run(1500);
    assertThat(follower.machine.position).isPositive();
  }

  @Test
  void stallsOfTheOneFollowerThatIsLeftCostNoElection() {
    island.assertConverges();
    island.followers().getFirst().kill();
    int term = island.leader().log.status().term();

    stallFollower(300);
    assertThat(island.leader().log.status().term()).isEqualTo(term);

    stallFollower(600);
    assertThat(island.leader().log.status().term()).isEqualTo(term);
  }

  private void stallFollower(int ms) {
    for (int stall = 0; stall < 3; stall++) {
      Node follower = island.followers().stream().filter(node -> node.up).findFirst().orElseThrow();
      follower.raft.pause();
      island.run(ms);
      follower.raft.resume();
      island.run(3000);
    }
  }

  @Test
  void aSourceThatNeverWritesItsCheckpointIsLeftForTheNextLeader() {
    SimulatedIsland five = new SimulatedIsland(1, 5, CheckpointPolicy.DEFAULT);
    five.assertConverges();
    Node source = five.leader();
    Node emptied = five.followers().getFirst();
    source.background.pause();
    emptied.restartOn(new MemoryDisk());
    five.run(3000);
    source.raft.pause();
    five.run(1000);
    source.raft.resume();
    five.await("the refill", emptied::serves, 10_000);
  }
}
