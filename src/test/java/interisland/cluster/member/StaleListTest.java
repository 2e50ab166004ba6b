package interisland.cluster.member;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.member.SimulatedIsland.Node;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An order about members is given at a node that has missed the last change. */
class StaleListTest {
  @Test
  void anOrderToAddSucceedsOnlyOnceTheMemberVotes() {
    SimulatedIsland island = new SimulatedIsland(1, 5);
    island.assertConverges();
    Node leader = island.leader();
    Node behind = island.followers().getFirst();
    Node removed = island.followers().getLast();
    island.isolate(behind);
    island.await(leader.log.remove(removed.member.name()));
    assertThat(behind.log.status().voters()).contains(removed.member);

    var order = behind.log.add(removed.member);
    island.run(3000);
    assertThat(order).isNotDone();

    island.network.heal();
    for (List<?> voters : List.of(island.await(order), leader.log.status().voters())) {
      assertThat(voters).hasSize(5);
    }
    island.assertConverges();
  }

  @Test
  void anOrderThatNeedsNoStepIsConfirmed() {
    SimulatedIsland island = new SimulatedIsland(1, 3);
    island.assertConverges();
    Node follower = island.followers().getFirst();
    assertThat(island.await(follower.log.add(follower.member))).hasSize(3);
  }
}
