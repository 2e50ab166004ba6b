package interisland.cluster.member;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.member.SimulatedIsland.Node;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A majority that runs saves updates, though it needs a member whose syncs are slow. */
class SlowDiskTest {
  private SimulatedIsland island;

  @ParameterizedTest
  @CsvSource({"1, 3, 500", "2, 3, 500", "3, 3, 800", "4, 5, 500"})
  void aLeaderStaysWhenItComesToNeedASlowFollower(long seed, int size, int syncMs) {
    List<Node> followers = startWithSlowFollower(seed, size, syncMs);
    Node leader = island.leader();
    int term = leader.log.status().term();

    followers.subList(1, size / 2 + 1).forEach(Node::kill);
    island.write(leader, 30);

    assertThat(leader.log.status().term()).isEqualTo(term);
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 500", "2, 3, 500", "3, 3, 800", "4, 5, 500"})
  void aCandidateWaitsForASlowVote(long seed, int size, int syncMs) {
    List<Node> followers = startWithSlowFollower(seed, size, syncMs);
    Node sound = followers.getLast();
    int term = sound.log.status().term();

    island.leader().kill();
    followers.subList(1, size / 2).forEach(Node::kill);
    island.run(15_000);
    island.write(sound, 30);

    assertThat(sound.log.status().term()).isLessThanOrEqualTo(term + 3);
  }

  @Test
  void aDiskThatStaysSlowIsFoundUntilItIsMended() {
    Node slow = startWithSlowFollower(1, 3, 100).getFirst();
    writeFor(25);
    assertThat(island.nodes).filteredOn(node -> node.log.hasSlowDisk()).containsExactly(slow);

    slow.disk.onSync(() -> {});
    writeFor(25);
    assertThat(slow.log.hasSlowDisk()).isFalse();
  }

  @Test
  void aLeaderThatStandsAsideHandsOverAndIsNotHandedTheLeadAgain() {
    List<Node> followers = startWithSlowFollower(1, 3, 0);
    Node first = island.leader();
    followers.getFirst().log.standAside(true);
    island.run(10);

    first.log.standAside(true);
    island.run(50);

    assertThat(island.leader()).isEqualTo(followers.getLast());
    island.leader().disk.onSync(() -> island.scheduler.spend(50));
    writeFor(20);
    assertThat(island.leader()).isEqualTo(followers.getLast());
  }

  private void writeFor(int seconds) {
    for (int write = 0; write < 2 * seconds; write++) {
      island.write(island.leader(), 1);
      island.run(500);
    }
  }

  /** The first of the followers is the slow one. */
  private List<Node> startWithSlowFollower(long seed, int size, int syncMs) {
    island = new SimulatedIsland(seed, size);
    island.assertConverges();
    List<Node> followers = island.followers();
    followers.getFirst().disk.onSync(() -> island.scheduler.spend(syncMs));
    writeFor(5);
    return followers;
  }
}
