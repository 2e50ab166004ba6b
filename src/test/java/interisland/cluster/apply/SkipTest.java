package interisland.cluster.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.base.store.MemoryDisk;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Members;
import interisland.cluster.log.Showable;
import interisland.cluster.log.Tally;
import interisland.cluster.member.ChainMachine;
import interisland.cluster.member.Founding;
import interisland.cluster.member.Salvage;
import interisland.cluster.member.SimulatedIsland;
import interisland.cluster.member.SimulatedIsland.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A skip costs only its own entry, and never one that was shown. */
class SkipTest {
  private static final int LATER = 5;

  private SimulatedIsland island;

  /** A command of 600,000 bytes takes three entries. */
  @ParameterizedTest
  @CsvSource({"1, 100, 0", "3, 100, 0", "1, 600000, 0", "1, 600000, 1", "3, 600000, 2"})
  void whatWasAcknowledgedAfterASkippedEntryIsKept(int size, int bytes, int piece) {
    found(size);
    long number = island.nextCommand();
    long position = acknowledgeTogetherAndKill(bytes, 256 << 10) + piece;
    island.nodes.forEach(node -> Founding.skip(node.disk, position));
    startWithout(List.of(number));
  }

  @Test
  void aSecondOrderLeavesTheFirstInForce() {
    found(1);
    long number = island.nextCommand();
    long position = acknowledgeTogetherAndKill(256 << 10, 256 << 10, 256 << 10);
    Founding.skip(island.nodes.getFirst().disk, position);
    Founding.skip(island.nodes.getFirst().disk, position + 1);
    startWithout(List.of(number, number + 1));
  }

  @Test
  void aMistypedOrderCanBeTakenBackUntilTheIslandVotes() {
    found(1);
    Node only = island.leader();
    long number = island.nextCommand();
    long position = acknowledgeTogetherAndKill(256 << 10, 256 << 10, 256 << 10);
    Founding.skip(only.disk, position + 1);
    Founding.skip(only.disk, position);
    Founding.cancelSkip(only.disk, position + 1);
    assertThatThrownBy(() -> Founding.cancelSkip(only.disk, position + 1))
        .hasMessageContaining("no order");
    assertThatThrownBy(() -> Founding.cancelSkip(only.disk, Long.MAX_VALUE))
        .hasMessageContaining("no order");
    startWithout(List.of(number));
    only.kill();
    assertThatThrownBy(() -> Founding.cancelSkip(only.disk, position))
        .hasMessageContaining("too late");
  }

  @Test
  void anOrderIsRefusedOnceALaterEntryWasLoggedAfterItsOwnHadApplied() {
    found(1);
    Node only = island.leader();
    island.write(only, 1);
    long position = island.highestApplied();
    island.write(only, 1);
    only.kill();
    assertThatThrownBy(() -> Founding.skip(only.disk, position))
        .hasMessageContaining("has applied entry");
  }

  @Test
  void salvageKeepsWhatFollowedAnEntryThatFailsOnlyNow() {
    found(1);
    Node only = island.leader();
    long number = island.nextCommand();
    island.write(only, 1 + LATER);
    only.kill();
    assertThat(salvagedCommands(only, each -> each == number)).isEqualTo(number - 1 + LATER);
  }

  @Test
  void salvageIgnoresAnOrderThatItsNodeHasJustGonePast() {
    found(3);
    Node leader = island.leader();
    Node survivor = island.followers().getFirst();
    survivor.state.pause();
    long number = island.nextCommand();
    island.write(leader, 1);
    long position = island.highestApplied();
    island.run(100);
    survivor.kill();
    Founding.skip(survivor.disk, position);
    island.write(leader, 200); // so that the leader has effects to give
    survivor.start();
    island.await("it is past the entry", () -> survivor.machine.count >= number + 200, 5000);
    island.nodes.forEach(Node::kill);
    assertThat(salvagedCommands(survivor, _ -> false)).isEqualTo(number + 200);
  }

  @Test
  void theRulingOnOneVoteLeavesAnotherBinding() {
    found(3);
    Node voter = island.followers().getFirst();
    long first = island.highestApplied();
    long second = first + 1000;
    restartHavingVoted(voter, Showable.ALL.before(first).before(second));
    island.run(3000);
    voter.kill();
    try (LogStore log = DataFolder.ofStopped(voter.disk).open().log()) {
      assertThat(log.showable().limit()).isEqualTo(second);
    }
  }

  @Test
  void aNodeThatVotedToSkipAnEntryIsNoWitnessOfItUntilTheRuling() {
    found(3);
    Node leader = island.leader();
    Node voter = island.followers().getFirst();
    island.followers().getLast().kill();
    island.write(leader, 1);
    long position = island.highestApplied();
    restartHavingVoted(voter, Showable.ALL.before(position));
    island.await("it has the entry", voter::serves, 5000);
    List<CompletableFuture<Void>> promises =
        List.of(leader.log.witnessed(position), voter.log.witnessed(position));
    island.run(50);
    assertThat(promises).noneMatch(CompletableFuture::isDone);
    promises.forEach(island::await);
  }

  @Test
  void aMemberIsRefilledOnlyOnceTheVoteThatItForgotHasItsRuling() {
    found(3);
    Node emptied = island.followers().getFirst();
    long position = island.highestApplied();
    // As if its vote had been logged, and the others' verdicts had been lost on their way.
    byte[] key = Keyspace.CONSENSUS.key(3).u64(position).toBytes();
    byte[] waiting = Members.writeAll(new ByteWriter().u8(0), List.of(emptied.member)).toBytes();
    island.nodes.forEach(node -> node.log.store().put(key, waiting));
    emptied.restartOn(new MemoryDisk());
    island.await("it is refilled", emptied::serves, 5000);
    assertThat(Tally.decode(emptied.log.store().get(key)).ruling()).isEqualTo(Tally.Ruling.APPLY);
  }

  private void found(int size) {
    island = new SimulatedIsland(1, size, new CheckpointPolicy(8 << 20, 1000, 8 << 20));
    island.assertConverges();
    island.run(100);
  }

  /** Has all the commands logged before any applies. Returns the first one's position. */
  private long acknowledgeTogetherAndKill(int... sizes) {
    Node leader = island.leader();
    long first = island.highestApplied() + 1;
    List<CompletableFuture<Object>> results =
        IntStream.of(sizes).mapToObj(leader::propose).toList();
    leader.state.execute(() -> island.nodes.forEach(node -> node.state.pause()));
    island.run(20);
    island.nodes.forEach(node -> node.state.resume());
    results.forEach(island::await);
    island.nodes.forEach(Node::kill);
    return first;
  }

  private void startWithout(List<Long> failing) {
    island.forgetHistory();
    island.acknowledged.removeAll(failing);
    for (Node node : island.nodes) {
      node.failsOn = failing::contains;
      node.start();
    }
    island.assertConverges();
    island.nodes.forEach(node -> assertThat(failing).noneMatch(node.machine::holds));
  }

  private static void restartHavingVoted(Node node, Showable votes) {
    node.kill();
    try (LogStore log = DataFolder.ofStopped(node.disk).open().log()) {
      log.setShowable(votes);
      log.sync();
    }
    node.start();
  }

  private static long salvagedCommands(Node node, LongPredicate failsOn) {
    List<ChainMachine> made = new ArrayList<>();
    var _ =
        Salvage.of(
            node.disk,
            store -> {
              made.add(new ChainMachine(store, new ChainMachine.Witness() {}));
              made.getFirst().failsOn = failsOn;
              return made.getFirst();
            },
            new Salvage.Owner() {});
    return made.getFirst().count;
  }
}
