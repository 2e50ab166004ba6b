package interisland.cluster.apply;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Refusal;
import interisland.base.store.Folders;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.member.ClusterNodeTest;
import interisland.cluster.member.SimulatedIsland;
import interisland.cluster.member.SimulatedIsland.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The island's witness checks that every node has the same state at each position. */
class ReturnTest {
  private static final int MISSED = 2000;

  /** A stretch is 128 entries, and a node applies the first and the last from the log. */
  private static final int FEW = 260;

  private SimulatedIsland island = new SimulatedIsland(1, 3, CheckpointPolicy.DEFAULT);

  @Test
  void aNodeRedoesWhatItMissedInPlaceOfApplyingIt() {
    Node follower = miss();
    follower.start();
    island.assertConverges();
    assertThat(follower.machine.restores).isEqualTo(1);
    assertThat(follower.machine.work).isLessThan(FEW);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNodeThatIsStillReturningLeavesAnElectionToItsPeer(int which) {
    island.assertConverges();
    Node leader = island.leader();
    Node returning = island.followers().get(which);
    Node ready = island.followers().get(1 - which);
    int term = leader.log.status().term();
    returning.kill();
    returning.start();
    returning.state.pause();
    island.run(1000);

    leader.kill();
    island.hangUp(leader, List.of(returning, ready));
    island.run(1000);
    assertThat(island.leader()).isEqualTo(ready);
    assertThat(ready.log.status().term()).isEqualTo(term + 1);
  }

  @Test
  void effectsComeWholeInManyAnswersOfFallingSize() {
    Node follower = miss();
    for (int kib = 700; kib >= 300; kib -= 50) {
      island.await(island.leader().propose(kib << 10));
    }
    follower.start();
    island.run(3000);
    assertThat(follower.log.joined()).isDone();
    assertThat(follower.machine.restores).isEqualTo(1);
    assertThat(follower.machine.work).isZero();
    island.assertConverges();
  }

  /** Each slow command ends a stretch where the leader's goes on. */
  @Test
  void aNodeWhoseLastStretchEndedEarlyJoinsAgainAndAgainWithoutApplyingACommand() {
    island.assertConverges();
    Node follower = island.followers().getFirst();
    for (int turn = 0; turn < 3; turn++) {
      island.write(island.leader(), 150);
      follower.machine.failsOn =
          _ -> {
            follower.lostNanos += 30_000_000;
            return false;
          };
      island.write(island.leader(), 3);
      island.run(1000);
      Folders.list(effects(follower)).forEach(follower.disk::sync);
      follower.kill();
      island.write(island.leader(), 150);
      island.await(island.leader().propose(300 << 10));
      follower.start();
      island.run(3000);
      assertThat(follower.log.joined()).isDone();
      assertThat(follower.machine.work).isZero();
    }
    island.assertConverges();
  }

  @Test
  void aWholeIslandGoesOnFromItsOwnEffects() {
    island.write(island.leader(), MISSED);
    island.run(1000);
    island.nodes.forEach(node -> Folders.list(effects(node)).forEach(node.disk::sync));
    island.nodes.forEach(Node::kill);
    island.nodes.forEach(Node::start);
    island.assertConverges();
    assertThat(island.nodes).allMatch(node -> node.machine.work < FEW);
  }

  @Test
  void aStretchWithoutEffectsIsAppliedFromTheLog() {
    Node follower = miss();
    island.await(island.leader().propose(2 << 20));
    island.write(island.leader(), MISSED);
    follower.start();
    island.assertConverges();
    assertThat(follower.machine.restores).isEqualTo(1);
    assertThat(follower.machine.work).isBetween(1L, 2L * FEW);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 8, 12, 20, 300, 9000})
  void damagedEffectsOnlyCostTime(int offset) throws IOException {
    Node follower = miss();
    flip(lastOf(effects(island.leader()), Files::isRegularFile), offset);
    follower.start();
    island.assertConverges();
  }

  @Test
  void ownEffectsWhoseValuesAreDamagedOrLostOnlyCostTime() throws IOException {
    island.write(island.leader(), MISSED);
    island.run(1000);
    List<Node> followers = island.followers();
    followers.forEach(Node::kill);
    Folders.delete(lastOf(effects(followers.getFirst()), Files::isDirectory));
    flip(lastOf(lastOf(effects(followers.getLast()), Files::isDirectory), _ -> true), 3010);
    followers.forEach(Node::start);
    island.assertConverges();
    assertThat(followers).allMatch(node -> node.machine.restores == 1);
  }

  @Test
  void aNodeKeepsTheLeadersEffectsWithTheirValues() {
    Node follower = miss();
    follower.start();
    island.assertConverges();
    island.nodes.forEach(Node::kill);
    follower.start();
    island.run(1000);
    assertThat(follower.machine.work).isZero();
    assertThat(follower.machine.count).isGreaterThan(MISSED - FEW);
  }

  @Test
  void aNodeThatMissedMoreThanACheckpointHoldsFetchesOne() {
    island = new SimulatedIsland(1, 3, new CheckpointPolicy(1 << 20, 1000, 64 << 20));
    Node follower = miss();
    for (int i = 0; i < 6; i++) {
      island.await(island.leader().propose(2 << 20));
    }
    island.run(10_000);
    follower.start();
    island.assertConverges();
    assertThat(follower.machine.restores).isEqualTo(2);
    assertThat(follower.machine.work).isLessThan(FEW);
  }

  /** With many commands, more gathers in one reload than the node asks for at a time. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 25})
  void aNodeThatReloadsSlowlyReturnsWhileCommandsGoOn(int commands) {
    island = new SimulatedIsland(1, 3, new CheckpointPolicy(1 << 30, 1_000_000, 1 << 30));
    Node follower = miss();
    follower.start();
    island.leader().machine.hasLargeEffects = true;
    AtomicBoolean reloading = new AtomicBoolean();
    follower.machine.duringReload =
        () -> {
          reloading.set(true);
          follower.state.pause();
        };
    for (int reloads = 0; reloads < 8 && !follower.log.joined().isDone(); reloads++) {
      island.await("a reload", () -> reloading.get() || follower.log.joined().isDone(), 10_000);
      for (int i = 0; i < commands; i++) {
        island.await(island.leader().propose(700 << 10));
      }
      reloading.set(false);
      follower.state.resume();
    }
    assertThat(follower.log.joined()).isDone();
    follower.machine.duringReload = () -> {};
    island.assertConverges();
  }

  @Test
  void aNodeReturnsThoughTheLeaderDiesMeanwhile() {
    Node follower = miss();
    Node leader = island.leader();
    follower.start();
    island.await("its restore", () -> follower.machine.restores == 1, 1000);
    follower.state.pause();
    island.run(700);
    leader.kill();
    follower.state.resume();
    island.assertConverges();
  }

  @Test
  void aNodeThatReturnsToNoMajorityRefusesItsCommandsInTime() {
    island.assertConverges();
    Node lone = island.followers().getFirst();
    island.write(lone, 40);
    island.run(1000);
    island.nodes.forEach(Node::kill);
    Folders.delete(effects(lone));
    lone.start();
    island.run(1000);
    assertThat(lone.log.status().committed()).isGreaterThan(lone.log.status().applied());
    assertThat(ClusterNodeTest.refusalOf(island, lone.propose(10)).reason())
        .isEqualTo(Refusal.Reason.UNAVAILABLE);
  }

  private Node miss() {
    island.assertConverges();
    Node follower = island.followers().getFirst();
    follower.kill();
    island.write(island.leader(), MISSED);
    return follower;
  }

  private static Path lastOf(Path folder, Predicate<Path> kind) {
    return Folders.list(folder).stream().filter(kind).toList().getLast();
  }

  private static void flip(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 0x40;
    Files.write(file, bytes);
  }

  private static Path effects(Node node) {
    return new DataFolder(node.disk).effects();
  }
}
