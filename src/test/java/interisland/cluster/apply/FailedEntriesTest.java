package interisland.cluster.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Refusal;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Showable;
import interisland.cluster.member.ChainMachine;
import interisland.cluster.member.ClusterNodeTest;
import interisland.cluster.member.Founding;
import interisland.cluster.member.Salvage;
import interisland.cluster.member.SimulatedIsland;
import interisland.cluster.member.SimulatedIsland.Node;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The island compares its nodes' states at every position, so each test checks that too. */
class FailedEntriesTest {
  private SimulatedIsland island;

  private void found(long seed, int size) {
    island = new SimulatedIsland(seed, size, new CheckpointPolicy(1 << 20, 1000, 1 << 20));
    island.assertConverges();
  }

  private long poison(List<Node> nodes) {
    long number = island.nextCommand();
    nodes.forEach(node -> node.failsOn = each -> each == number);
    return number;
  }

  private void assertSkipped(long number) {
    island.assertConverges();
    for (Node node : island.nodes) {
      assertThat(node.machine.holds(number)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aCommandThatThrowsChangesNothingAndTheIslandGoesOn(int size) {
    for (int seed = 0; seed < 20; seed++) {
      found(seed, size);
      Node through = island.nodes.get(seed % size);
      long number = poison(island.nodes);
      CompletableFuture<Object> result = through.propose(100);
      island.run(1);
      CompletableFuture<Object> next = through.propose(100);
      assertThat(ClusterNodeTest.refusalOf(island, result).reason())
          .isEqualTo(Refusal.Reason.UNAVAILABLE);
      assertSkipped(number);
      if (next.isCompletedExceptionally()) {
        assertSkipped(number + 1);
      }
      island.nodes.forEach(node -> assertThat(node.alarmKinds()).containsExactly("entry-skipped"));
      island.nodes.forEach(node -> node.restartOn(node.disk));
      assertSkipped(number);
    }
  }

  @Test
  void aNodeThatWasDownSkipsItToo() {
    found(1, 3);
    Node down = island.followers().getFirst();
    down.kill();
    long number = poison(island.nodes);
    ClusterNodeTest.refusalOf(island, island.leader().propose(100));
    island.assertConverges();
    down.start();
    assertSkipped(number);
  }

  @Test
  void whatOneNodeAppliedStandsAndTheOthersTryAgain() {
    found(1, 3);
    for (Node node : island.followers()) {
      long number = island.nextCommand();
      AtomicBoolean once = new AtomicBoolean(true);
      node.failsOn = each -> each == number && once.getAndSet(false);
    }
    island.write(island.leader(), 1);
    island.assertConverges();
    island.nodes.forEach(node -> assertThat(node.alarmKinds()).isEmpty());
  }

  @Test
  void aVoteBindsItsNodeThroughARestartUntilTheRuling() {
    found(1, 3);
    Node down = island.followers().getFirst();
    Node voter = island.followers().getLast();
    down.kill();
    long number = poison(island.nodes);
    var _ = island.leader().propose(100);
    island.run(1000);
    island.nodes.stream().filter(node -> !node.equals(down)).forEach(Node::kill);
    assertThat(storedRange(voter).awaitsRuling()).isTrue();

    island.nodes.forEach(node -> node.failsOn = _ -> false);
    island.nodes.forEach(Node::start);
    island.assertConverges();
    island.run(2000);
    assertThat(voter.machine.holds(number)).isTrue();
    voter.kill();
    assertThat(storedRange(voter)).isEqualTo(Showable.ALL);
  }

  private static Showable storedRange(Node node) {
    DataFolder data = DataFolder.ofStopped(node.disk);
    try (LogStore log = data.open(data.newestCheckpoint()).log()) {
      return log.showable();
    }
  }

  @Test
  void aNodeThatAloneKeepsFailingStops() {
    found(1, 3);
    poison(List.of(island.followers().getFirst()));
    island.write(island.leader(), 1);
    assertThatThrownBy(() -> island.run(3000)).hasMessageContaining("not on other nodes");
  }

  @Test
  void aNodeThatAppliedWhatTheOthersGaveUpTakesTheirState() {
    found(1, 3);
    Node odd = island.followers().getFirst();
    odd.kill();
    long number = poison(island.nodes.stream().filter(node -> !node.equals(odd)).toList());
    ClusterNodeTest.refusalOf(island, island.leader().propose(100));
    island.assertConverges();
    island.compares = false;
    odd.start();
    island.await("distrust", () -> odd.alarmKinds().contains("untrusted-folder"), 5000);
    assertSkipped(number);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void whatMayHaveBeenAcknowledgedIsGivenUpOnlyOnAnOrder(int size) {
    found(1, size);
    long number = poison(List.of());
    island.write(island.leader(), 1);
    long position = island.highestApplied();
    island.run(100);
    for (Node node : island.nodes) {
      node.failsOn = each -> each == number;
      node.restartOn(node.disk);
    }
    island.run(10_000);
    for (Node node : island.nodes) {
      assertThat(node.serves()).isFalse();
      assertThat(node.alarms.active().getFirst().cause()).contains("entry " + position, "skip");
      node.kill();
      assertThatThrownBy(() -> Founding.skip(node.disk, position + 1000))
          .hasMessageContaining("its log ends at");
      Founding.skip(node.disk, position);
      node.failsOn = each -> each == number && fail();
    }
    island.forgetHistory();
    island.acknowledged.remove(number);
    island.nodes.forEach(Node::start);
    assertSkipped(number);
  }

  @Test
  void anOrderToSkipWhatWasAppliedIsRefused() {
    found(1, 3);
    island.write(island.leader(), 1);
    long position = island.highestApplied();
    island.run(1500);
    for (Node node : island.nodes) {
      node.kill();
      assertThatThrownBy(() -> Founding.skip(node.disk, position))
          .hasMessageContaining("has applied entry");
    }
  }

  private static boolean fail() {
    throw new OutOfMemoryError("the entry was tried");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void salvageKeepsAnEntryThatStoodAgainstAnOrderToSkipIt(boolean withVerdicts) {
    found(1, 3);
    Node survivor = island.followers().getFirst();
    long number = island.nextCommand();
    island.write(island.leader(), 1);
    long position = island.highestApplied();
    island.run(100);
    survivor.kill();
    if (withVerdicts) {
      Founding.skip(survivor.disk, position);
    }
    survivor.start();
    island.assertConverges();
    island.write(island.leader(), 5);
    island.assertConverges();
    long count = survivor.machine.count;
    island.run(withVerdicts ? 0 : 3000);
    island.nodes.forEach(Node::kill);
    // A node that returns by its peers' effects passes the entry with no verdict in the log.
    DataFolder data = DataFolder.ofStopped(survivor.disk);
    try (LogStore log = data.open(data.newestCheckpoint()).log()) {
      log.orderSkip(position);
      log.sync();
    }

    List<ChainMachine> made = new ArrayList<>();
    var _ =
        Salvage.of(
            survivor.disk,
            store -> {
              made.add(new ChainMachine(store, new ChainMachine.Witness() {}));
              return made.getFirst();
            },
            new Salvage.Owner() {});
    assertThat(made.getFirst().count).isEqualTo(count).isGreaterThan(number);
  }

  @Test
  void salvageLeavesOutAnEntryThatFails() {
    found(1, 1);
    Node only = island.leader();
    long number = island.nextCommand();
    island.write(only, 1);
    long position = island.highestApplied();
    only.kill();
    List<Long> skipped = new ArrayList<>();
    List<ChainMachine> made = new ArrayList<>();
    Path salvaged =
        Salvage.of(
            only.disk,
            store -> {
              made.add(new ChainMachine(store, new ChainMachine.Witness() {}));
              made.getFirst().failsOn = each -> each == number;
              return made.getFirst();
            },
            new Salvage.Owner() {
              @Override
              public void skipped(long entry) {
                skipped.add(entry);
              }
            });
    assertThat(skipped).containsExactly(position);
    assertThat(Founding.verify(salvaged)).isEqualTo(position);
    assertThat(made.getFirst().count).isEqualTo(number - 1);
  }
}
