package interisland.cluster.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Refusal;
import interisland.base.store.DamagedException;
import interisland.base.store.Folders;
import interisland.base.store.MemoryDisk;
import interisland.base.store.MemoryStore;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.ClusterStatus.Condition;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.LogRecord;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import interisland.cluster.member.SimulatedIsland.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultTest {
  private final SimulatedIsland island = new SimulatedIsland(1, 3);
  private Node a;
  private Node b;
  private Node c;

  @BeforeEach
  void start() {
    island.assertConverges();
    a = island.leader();
    b = island.followers().getFirst();
    c = island.followers().getLast();
    island.run(2000);
  }

  /** A and B acknowledge a write while C lags; A dies; B comes back without the write. */
  @ParameterizedTest
  @ValueSource(strings = {"copy", "empty", "damaged", "snapshot", "founded again"})
  void aNodeThatForgotAWriteCannotOutvoteIt(String fault) {
    MemoryDisk returning =
        switch (fault) {
          case "copy" -> b.disk.copy();
          case "snapshot" -> b.disk.snapshot();
          case "damaged" -> b.disk;
          default -> new MemoryDisk();
        };
    island.network.cut(a.member.address(), c.member.address());
    island.write(a, 1);
    if (fault.equals("snapshot")) {
      // The only evidence against a snapshot is what a peer has heard since.
      island.run(2000);
    }
    a.kill();
    b.kill();
    if (fault.equals("damaged")) {
      returning.damage(island.random);
    } else if (fault.equals("founded again")) {
      Founding.found(returning, island.members(), ChainMachine.first("input"));
    }
    long applied = island.highestApplied();
    b.restartOn(returning);
    island.network.heal();
    for (int restart = 0; restart < 3; restart++) {
      assertThat(ClusterNodeTest.refusalOf(island, c.propose(10)).reason())
          .isEqualTo(Refusal.Reason.UNAVAILABLE);
      assertThat(b.condition()).isEqualTo(Condition.RECOVERING);
      assertThat(b.log.joined()).isNotDone();
      assertThat(b.alarmKinds()).contains("untrusted-folder");
      b.restartOn(b.disk);
    }
    assertThat(island.highestApplied()).isEqualTo(applied);

    a.start();
    island.assertConverges();
    assertThat(b.alarmKinds()).isEmpty();
    assertThat(Files.exists(b.disk.root().resolve("set-aside"))).isEqualTo(!fault.equals("empty"));
  }

  @Test
  void aMajorityWhoseReadsFailTogetherComesBackEachTime() {
    for (int time = 0; time < 3; time++) {
      Node leader = island.leader();
      List<Node> struck = island.followers();
      for (Node node : struck) {
        node.disk.onSync(
            () -> {
              throw new DamagedException("Input/output error", new IOException());
            });
      }
      // Neither hears of the other's failure before its own.
      island.network.cut(struck.getFirst().member.address(), struck.getLast().member.address());
      island.network.cut(struck.getLast().member.address(), struck.getFirst().member.address());
      var _ = leader.propose(10);
      island.run(500);
      island.network.heal();
      assertThat(struck).noneMatch(node -> node.condition() == Condition.RUNNING);
      struck.forEach(node -> node.disk.onSync(() -> {}));
      island.assertConverges();
      island.run(2000);
    }
  }

  @Test
  void anImageOfAnotherMembersDiskCannotOutvoteAWrite() {
    // Each start raises C's count, which then passes all that C remembers of B.
    for (int start = 0; start < 10; start++) {
      c.restartOn(c.disk);
      island.run(1500);
    }
    c.kill();
    island.write(a, 1);
    a.kill();
    b.restartOn(c.disk.snapshot());
    c.start();
    island.run(10_000);
    assertThat(b.alarms.active().toString()).contains("is another member's");
    assertThat(List.of(b, c)).noneMatch(Node::serves);
    b.kill();
    assertThatThrownBy(() -> vouch(b)).hasMessageContaining("another member");
    b.start();
    a.start();
    island.assertConverges();
  }

  @Test
  void aLogThatNamesNoOwnerIsNotThatOfAPeerWhichItRemembers() {
    LogStore log = new LogStore(new MemoryStore());
    log.remember(b.member, new Incarnation(1, 1, 1));
    assertThat(log.mayBelongTo(a.member)).isTrue();
    assertThat(log.mayBelongTo(b.member)).isFalse();
    Member moved = new Member(b.member.name(), "elsewhere:1");
    assertThat(log.mayBelongTo(moved)).as("has heard its own earlier address").isTrue();
    log.setOwner(moved.name());
    assertThat(log.mayBelongTo(moved)).isTrue();
    assertThat(log.mayBelongTo(c.member)).isFalse();
  }

  /** A is the only one to know, and is slow to say so, or is itself waiting for the operator. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldFolderIsRefilledThoughItWasVouchedFor(boolean knowerWasMoved) {
    c.kill();
    MemoryDisk old = b.disk.copy();
    for (int second = 0; second < 10; second++) {
      island.write(a, 1);
      island.run(1000);
    }
    a.kill();
    b.kill();
    b.disk = old;
    vouch(b);
    b.start();
    island.run(10_000);
    c.start();
    island.run(3000);
    a.restartOn(knowerWasMoved ? a.disk.copy() : a.disk);
    island.run(3000);
    if (knowerWasMoved) {
      b.kill();
      assertThatThrownBy(() -> vouch(b)).hasMessageContaining("known to be old");
      b.start();
      a.kill();
      vouch(a);
      a.start();
    }
    island.assertConverges();
    assertThat(b.disk.root().resolve("set-aside")).exists();
  }

  @Test
  void aFolderThatWasVouchedForSurvivesAPowerCut() {
    SimulatedIsland alone = new SimulatedIsland(1, 1);
    Node only = alone.leader();
    only.kill();
    only.disk = only.disk.unsyncedCopy();
    vouch(only);
    only.start();
    alone.assertConverges();
    only.restartOn(only.disk);
    alone.assertConverges();
  }

  @Test
  void aFolderThatWasVouchedForDoesNotWaitForMembersThatWereRemoved() {
    for (Node gone : List.of(b, c)) {
      var _ = island.await(a.log.remove(gone.member.name()));
      gone.kill();
      island.run(1000);
    }
    island.write(a, 1);
    a.kill();
    a.disk = a.disk.copy();
    vouch(a);
    a.start();
    island.await("the last member serves", a::serves, 30_000);
  }

  @Test
  void norForThoseThatWereReplacedWhileItWasStopped() {
    b.kill();
    b.disk = b.disk.copy();
    vouch(b);
    Node fresh = island.newNode();
    fresh.start();
    island.run(2000);
    var _ = island.await(a.log.add(fresh.member));
    var _ = island.await(a.log.remove(c.member.name()));
    c.kill();
    island.write(a, 1);
    a.kill();
    b.start();
    island.await("the two that run serve", () -> b.serves() && fresh.serves(), 30_000);
  }

  @Test
  void aMemberThatWasReplacedDoesNotSpendTheWaitOfAnOldFolder() {
    c.kill();
    Node fresh = island.newNode();
    fresh.start();
    island.run(2000);
    var _ = island.await(a.log.replace(c.member.name(), fresh.member));
    island.assertConverges();
    fresh.kill();
    goBackAndVouch(b);

    c.start();
    island.run(20_000);
    fresh.start();
    island.run(3500);
    a.start();
    island.assertConverges();
    assertThat(b.disk.root().resolve("set-aside")).exists();
  }

  @Test
  void norDoesAMajorityThatRanOnlyForAMoment() {
    c.kill();
    goBackAndVouch(b);
    c.start();
    island.run(2000);
    c.kill();
    island.run(20_000);
    c.start();
    island.run(3500);
    a.start();
    island.assertConverges();
    assertThat(b.disk.root().resolve("set-aside")).exists();
  }

  /** Leaves the node running alone, without writes that it and A have acknowledged. */
  private void goBackAndVouch(Node node) {
    MemoryDisk old = node.disk.copy();
    for (int second = 0; second < 10; second++) {
      island.write(a, 1);
      island.run(1000);
    }
    a.kill();
    node.kill();
    node.disk = old;
    vouch(node);
    node.start();
  }

  @Test
  void aSalvageOfADamagedLogJoinsNoTwoHistories() {
    island.write(b, 3);
    island.nodes.forEach(Node::kill);
    long last;
    try (LogStore log = new DataFolder(b.disk).open().log()) {
      last = log.lastAtOpening();
      LogRecord entry = log.entry(last);
      // A later leader's entry, whose own predecessors are lost; and a gap, to show the damage.
      log.append(new LogRecord(last + 1, entry.term() + 1, entry.operation()));
      log.append(new LogRecord(last + 3, entry.term() + 1, entry.operation()));
      log.sync();
    }
    Path salvaged =
        Salvage.of(
            b.disk,
            store -> new ChainMachine(store, new ChainMachine.Witness() {}),
            new Salvage.Owner() {});
    assertThat(Founding.verify(salvaged)).isEqualTo(last);
  }

  private static void vouch(Node node) {
    Founding.trust(node.disk, node.member);
  }

  @Test
  void theLeaderNoticesASnapshotThatLacksWhatItAcknowledged() {
    MemoryDisk before = b.disk.snapshot();
    island.write(b, 3);
    b.restartOn(before);
    island.await("distrust", () -> b.alarmKinds().contains("untrusted-folder"), 1000);
    island.assertConverges();
  }

  @Test
  void twoIntactNodesOfThreeRecoverFromAPowerCut() {
    for (int lost = 0; lost < 3; lost++) {
      island.nodes.forEach(node -> island.write(node, 50));
      for (Node node : island.nodes) {
        var _ = node.propose(10);
      }
      island.run(1);
      island.nodes.forEach(Node::kill);
      Node missing = island.nodes.get(lost);
      island.nodes.stream().filter(node -> !node.equals(missing)).forEach(Node::start);
      island.assertConverges();
      missing.start();
      island.assertConverges();
    }
  }

  @Test
  void emptyFoldersNeverFormACluster() {
    island.nodes.forEach(node -> node.restartOn(new MemoryDisk()));
    island.run(60_000);
    assertThat(island.nodes)
        .allMatch(node -> node.condition() == Condition.RECOVERING && node.machine.restores == 0);
  }

  @Test
  void nodesOfDifferentFoundingsRefuseEachOther() {
    MemoryDisk other = new MemoryDisk();
    Founding.found(other, island.members(), ChainMachine.first("other input"));
    b.restartOn(other);
    island.write(a, 10);
    island.run(2000);
    assertThat(b.serves()).isFalse();
    assertThat(island.nodes).allMatch(node -> node.alarmKinds().contains("foreign-cluster"));
    b.restartOn(new MemoryDisk());
    island.assertConverges();
    assertThat(a.alarmKinds()).isEmpty();
  }

  @Test
  void movedFoldersRunOnTheOperatorsWord() {
    island.nodes.forEach(node -> node.restartOn(node.disk.copy()));
    island.run(5000);
    assertThat(island.nodes).noneMatch(Node::serves);
    for (Node node : List.of(a, b)) {
      node.kill();
      vouch(node);
      node.start();
    }
    island.assertConverges();
  }

  @Test
  void aLoneSurvivorFoundsANewClusterFromItsWholeLog() {
    island.write(b, 7);
    island.nodes.forEach(Node::kill);
    Path salvaged =
        Salvage.of(
            b.disk,
            store -> new ChainMachine(store, new ChainMachine.Witness() {}),
            new Salvage.Owner() {});
    MemoryDisk fresh = new MemoryDisk();
    Founding.refound(
        fresh,
        salvaged,
        List.of(b.member),
        (_, folder) -> {
          Folders.copy(salvaged.resolve("chain"), folder.resolve("chain"));
          return new byte[0];
        });
    assertThatThrownBy(() -> Founding.found(fresh, List.of(b.member), ChainMachine.first("")))
        .hasMessageContaining("already holds");
    island.forgetHistory();
    b.restartOn(fresh);
    a.start();
    island.run(1000);
    assertThat(island.voters()).containsExactly(b);
    assertThat(a.alarmKinds()).contains("foreign-cluster");
    a.kill();
    island.assertConverges();
  }

  @Test
  void aNearlyFullLeaderHandsOverSoThatOnlyItRefuses() {
    a.disk.setFreeBytes(200 << 20);
    island.run(2000);
    assertThat(island.leader()).isNotEqualTo(a);
    assertThat(island.nodes).filteredOn(node -> node.log.diskNearlyFull()).containsExactly(a);
    island.assertConverges();
    a.disk.setFreeBytes(1L << 40);
    island.run(1500);
    assertThat(island.nodes).noneMatch(node -> node.log.diskNearlyFull());
  }

  @Test
  void aMemberIsRemovedWhileTheLeadIsBeingHandedToIt() {
    island.network.cut(a.member.address(), b.member.address());
    island.write(a, 1);
    a.disk.setFreeBytes(200 << 20);
    island.await("the warning", a.log::diskNearlyFull, 1000);
    assertThat(island.await(a.log.remove(b.member.name())))
        .containsExactlyInAnyOrder(a.member, c.member);
    island.run(5000);
    island.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyNodeRefusesWhileNoMajorityHasRoom(boolean leaderIsFull) {
    c.kill();
    island.run(2000);
    Node full = leaderIsFull ? a : b;
    full.disk.setFreeBytes(200 << 20);
    island.run(3000);
    assertThat(island.leader()).isEqualTo(a);
    assertThat(List.of(a, b)).allMatch(node -> node.log.diskNearlyFull());
    island.assertConverges();
    c.start();
    island.run(3000);
    assertThat(island.nodes).filteredOn(node -> node.log.diskNearlyFull()).containsExactly(full);
  }

  @Test
  void aNodeWithAFullDiskLeavesTheLogKeepsItsStateAndReturns() {
    long held = island.acknowledged.getLast();
    a.disk.setFreeBytes(0);
    island.write(b, 10);
    island.run(1000);
    assertThat(a.condition()).isEqualTo(Condition.STOPPED);
    assertThat(a.alarmKinds()).contains("disk-failed", "disk-nearly-full");
    assertThat(ClusterNodeTest.refusalOf(island, a.propose(10)).reason())
        .isEqualTo(Refusal.Reason.DISK_FULL);
    assertThat(a.machine.holds(held)).isTrue();
    a.disk.setFreeBytes(1L << 40);
    island.assertConverges();
    assertThat(a.alarmKinds()).isEmpty();
  }

  @Test
  void aDiskThatFillsWhileTheLogIsOpenedIsNotTakenForDamage() {
    SimulatedIsland alone = new SimulatedIsland(1, 1);
    Node only = alone.leader();
    alone.write(only, 3);
    only.disk.fillAtNextOpen();
    only.restartOn(only.disk);
    alone.run(3000);
    assertThat(only.alarmKinds()).contains("disk-failed").doesNotContain("untrusted-folder");

    only.disk.setFreeBytes(1L << 40);
    alone.assertConverges();
  }

  @Test
  void aNodeThatStartsWithLittleRoomJoins() {
    b.disk.setFreeBytes(32 << 20);
    b.restartOn(b.disk);
    island.await("it joins", () -> b.log.joined().isDone(), 10_000);
  }

  @Test
  void aLoneNodeReadsItsFolderAgainAfterAnErrorThatPasses() {
    SimulatedIsland lone = new SimulatedIsland(1, 1);
    Node node = lone.leader();
    lone.write(node, 3);
    node.kill();
    node.disk.failOpenings(Integer.MAX_VALUE);
    node.start();
    lone.run(3000);
    assertThat(node.alarmKinds()).contains("untrusted-folder");

    node.disk.failOpenings(0);
    lone.assertConverges();
    assertThat(node.alarmKinds()).isEmpty();
  }
}
