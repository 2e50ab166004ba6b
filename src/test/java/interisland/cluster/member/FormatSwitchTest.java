package interisland.cluster.member;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryDisk;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.ReplicatedMachine;
import interisland.cluster.member.SimulatedIsland.Node;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The later program has other rules, so a member that used the wrong ones would differ. */
class FormatSwitchTest {
  private static final int OLD = ReplicatedMachine.NEWEST_FORMAT;
  private static final int NEW = OLD + 1;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void noKillDuringTheSwitchLosesACommandOrSplitsTheIsland(int size) {
    for (int seed = 0; seed < 12; seed++) {
      SimulatedIsland island = new SimulatedIsland(seed, size);
      island.assertConverges();
      island.write(island.leader(), 5);
      island.nodes.forEach(FormatSwitchTest::install);
      for (int step = 0; step < 150; step++) {
        Node node = island.nodes.get(island.random.nextInt(size));
        var _ = node.propose(100);
        island.run(island.random.nextInt(200));
        if (island.random.nextInt(30) == 0) {
          install(node);
        }
      }
      awaitSwitch(island);
    }
  }

  @Test
  void theSwitchWaitsForTheLastMemberAndSaysSo() {
    SimulatedIsland island = new SimulatedIsland(1, 3);
    island.assertConverges();
    island.nodes.subList(0, 2).forEach(FormatSwitchTest::install);
    island.run(11 * 60_000);
    assertThat(island.nodes).allMatch(node -> node.format == OLD);
    assertThat(island.nodes.getFirst().alarmKinds()).containsExactly("upgrade-held");

    install(island.nodes.getLast());
    awaitSwitch(island);
    assertThat(island.nodes).allMatch(node -> node.alarmKinds().isEmpty());
  }

  @Test
  void theSwitchWaitsWhileTheLaterProgramWouldRefuseAPeer() {
    SimulatedIsland island = installed(3);
    island.nodes.getLast().newestTakesPeers = false;
    island.run(60_000);
    assertThat(island.nodes).allMatch(node -> node.format == OLD && node.serves());
    island.nodes.getLast().newestTakesPeers = true;
    awaitSwitch(island);
  }

  @Test
  void aFolderFromBeforeTheSwitchIsRefilledByTheLaterProgram() {
    SimulatedIsland island = new SimulatedIsland(1, 3);
    island.assertConverges();
    Node node = island.nodes.getLast();
    MemoryDisk before = node.disk;
    node.restartOn(new MemoryDisk());
    island.await("the refill", node::serves, 20_000);
    island.nodes.forEach(FormatSwitchTest::install);
    awaitSwitch(island);

    node.format = OLD;
    node.restartOn(before);
    island.await("the hand-over", () -> node.format == NEW, 20_000);
    node.kill();
    assertThat(DataFolder.ofStopped(node.disk).newestCheckpoint().format()).isEqualTo(OLD);
    node.start();
    awaitSwitch(island);
  }

  @Test
  void membersChangeProgramsOneAtATime() {
    SimulatedIsland island = installed(5);
    List<Node> changed = new ArrayList<>();
    for (Node next : island.nodes) {
      island.await("its turn", () -> next.format == NEW, 20_000);
      assertThat(changed).allMatch(Node::serves);
      changed.add(next);
      assertThat(island.nodes).filteredOn(node -> node.format == NEW).isEqualTo(changed);
    }
  }

  @Test
  void aMemberThatDiesInItsTurnHoldsTheOthersUpOnlyForAWhile() {
    SimulatedIsland island = installed(3);
    Node first = island.nodes.getFirst();
    island.await("the first turn", () -> first.format == NEW, 20_000);
    first.kill();
    island.await("the last turn", () -> island.nodes.getLast().format == NEW, 15_000);
    island.assertConverges();
    island.write(island.leader(), 1);
  }

  @Test
  void anEmptyMemberRunsTheProgramOfTheCheckpointThatItIsGiven() {
    SimulatedIsland island = new SimulatedIsland(1, 3);
    island.assertConverges();
    Node emptied = island.nodes.getLast();
    install(emptied);
    emptied.restartOn(new MemoryDisk());
    island.await("the refill", emptied::serves, 20_000);
    assertThat(emptied.format).isEqualTo(OLD);

    island.nodes.subList(0, 2).forEach(FormatSwitchTest::install);
    awaitSwitch(island);
    emptied.format = OLD;
    emptied.restartOn(new MemoryDisk());
    awaitSwitch(island);
  }

  @Test
  void aReplacementOfTheLastOldMemberByAnotherSetsOffNoSwitch() {
    SimulatedIsland island = new SimulatedIsland(1, 3);
    island.assertConverges();
    island.nodes.subList(0, 2).forEach(FormatSwitchTest::install);
    island.run(10_000);
    Node lost = island.nodes.getLast();
    lost.kill();
    island.run(5000);
    Node spare = island.newNode();
    spare.start();
    island.run(5000);
    // Readers that are slow to show the removal hold the addition back.
    island.shown = island.leader().log.status().voters();
    var replaced = island.leader().log.replace(lost.member.name(), spare.member);
    island.run(3000);
    island.shown = null;
    assertThat(island.nodes).allMatch(node -> node.format == OLD);
    assertThat(island.await(replaced)).contains(spare.member);
    island.run(10_000);
    assertThat(island.nodes).allMatch(node -> node.format == OLD);
  }

  private static SimulatedIsland installed(int size) {
    SimulatedIsland island = new SimulatedIsland(1, size);
    island.assertConverges();
    island.nodes.forEach(FormatSwitchTest::install);
    island.await(
        "the start", () -> island.nodes.stream().allMatch(node -> node.format == OLD), 1000);
    return island;
  }

  /** A package starts its newest program, whatever the folder holds. */
  private static void install(Node node) {
    node.format = NEW;
    node.packageFormat = NEW;
    node.restartOn(node.disk);
  }

  private static void awaitSwitch(SimulatedIsland island) {
    island.await(
        "the switch",
        () -> island.nodes.stream().allMatch(node -> node.format == NEW && node.serves()),
        60_000);
    island.assertConverges();
    island.nodes.forEach(node -> island.write(node, 2));
    island.assertConverges();
  }
}
