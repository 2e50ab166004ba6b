package interisland.cluster.member;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.base.store.MemoryDisk;
import interisland.base.time.Scheduler;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.member.SimulatedIsland.Node;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Of all the folders that have been a member's, only the latest counts in the log. */
class OneFolderTest {
  private SimulatedIsland island;
  private Node a;
  private Node b;
  private Node c;

  @Test
  void aDiskThatComesBackAfterARefillIsRefusedByAPeerThatMissedItsEnd() {
    start(3);
    MemoryDisk unmounted = beginRefillOfC();
    b.kill();
    island.assertConverges();
    kill(a, c);
    c.restartOn(unmounted);
    b.start();
    assertWaitsFor(a);
  }

  @Test
  void aDiskThatComesBackBeforeAnyCopyBeganStillCounts() {
    start(3);
    a.state.pause(); // It consents, but writes no checkpoint.
    MemoryDisk unmounted = c.disk;
    c.restartOn(new MemoryDisk());
    island.run(1500);
    a.kill();
    c.restartOn(unmounted);
    island.assertConverges();
  }

  @Test
  void aDiskThatComesBackDuringTheCopyIsRefilledInTurn() {
    start(3);
    c.restartOn(beginRefillOfC());
    island.assertConverges();
    assertThat(c.disk.root().resolve("set-aside")).exists();
  }

  @Test
  void aRefillThatStalledWhileAnotherFolderHeldTheSeatBeginsAgain() {
    start(3);
    kill(c);
    Node stalled = stallRefillOfC();
    Runnable takeSeatBack = island.network.remember(c.member.address());

    c.start();
    island.assertConverges();
    kill(b);
    island.write(a, 1);
    kill(c);
    island.network.cut(a.member.address(), b.member.address());
    b.start();
    takeSeatBack.run();
    stalled.hosts().forEach(Scheduler.Host::resume);
    var _ = island.scheduler.runUntil(() -> Founding.holdsState(stalled.disk), 8000);
    kill(a);

    island.run(10_000);
    assertThat(List.of(b, stalled)).noneMatch(Node::serves);
    island.network.heal();
    a.start();
    island.await("the refill", stalled::serves, 30_000);
    island.assertConverges();
  }

  @Test
  void soDoesOneOnFiveMembersIfNoneThatItAsksHeardThatFolder() {
    start(5);
    kill(c);
    Node stalled = stallRefillOfC();
    Runnable takeSeatBack = island.network.remember(c.member.address());
    island.isolate(a);
    List<Node> rest = new ArrayList<>(island.nodes);
    rest.removeAll(List.of(a, c));
    Predicate<Node> leads = node -> node.log.role() == ReplicatedLog.Role.LEADER;
    island.await("another leader", () -> rest.stream().anyMatch(leads), 5000);
    Node leader = rest.stream().filter(leads).findFirst().orElseThrow();
    rest.remove(leader);
    rest.forEach(node -> island.network.cut(c.member.address(), node.member.address()));
    c.start();
    island.await("the old folder", c::serves, 5000);
    island.isolate(rest.getLast());
    island.write(leader, 1);
    kill(leader, c);

    island.network.heal();
    Node holder = rest.getFirst();
    for (Node node : List.of(a, rest.getLast())) {
      island.network.cut(holder.member.address(), node.member.address());
      island.network.cut(node.member.address(), holder.member.address());
    }
    takeSeatBack.run();
    stalled.hosts().forEach(Scheduler.Host::resume);
    assertThat(island.scheduler.runUntil(() -> Founding.holdsState(stalled.disk), 8000)).isFalse();

    island.network.heal();
    leader.start();
    island.await("the refill", stalled::serves, 30_000);
    island.assertConverges();
  }

  /** Returns an empty machine in C's place, which is paused with the offer of a refill unread. */
  private Node stallRefillOfC() {
    Node stalled = island.new Node(c.member.name());
    stalled.start();
    Path scratch = stalled.disk.root().resolve("scratch");
    island.await("a request", () -> Folders.list(scratch).toString().contains("incoming"), 5000);
    stalled.hosts().forEach(Scheduler.Host::pause);
    island.run(400);
    return stalled;
  }

  @ParameterizedTest
  @CsvSource({"20, false", "20, true", "1, true"})
  void aSnapshotIsFoundOutHoweverOftenItStarts(int starts, boolean cutFromTheWitness) {
    start(5);
    Node ignorant = island.followers().get(2);
    Node witness = island.followers().get(3);
    ignorant.kill();
    c.kill();
    MemoryDisk snapshot = c.disk.snapshot();
    c.start();
    island.assertConverges();
    island.run(1000);
    witness.kill();
    island.write(a, 1);
    kill(a, b, c);
    ignorant.start();
    for (int start = 0; start < starts; start++) {
      c.restartOn(snapshot);
      island.run(2000);
    }
    assertThat(c.alarmKinds()).isEmpty();
    witness.start();
    if (cutFromTheWitness) {
      island.network.cut(witness.member.address(), c.member.address());
    }
    island.run(1000);
    assertThat(c.alarmKinds()).contains("untrusted-folder");
    assertWaitsFor(a, b);
  }

  @Test
  void aSnapshotThatIsFoundOutBeforeItMeetsALeaderHasNoFloorToLose() {
    start(5);
    c.kill();
    MemoryDisk snapshot = c.disk.snapshot();
    c.start();
    island.assertConverges();
    island.run(3000);
    kill(island.nodes.toArray(Node[]::new));
    AtomicBoolean lost = new AtomicBoolean();
    c.readers =
        new Readers() {
          @Override
          public void loseFloor() {
            lost.set(true);
          }
        };
    c.restartOn(snapshot);
    b.start();
    island.run(2000);
    assertThat(c.alarmKinds()).contains("untrusted-folder");
    assertThat(lost).isFalse();
  }

  @Test
  void aMemberThatIsFormedAgainIsRefusedByAPeerThatOnlyHeardOfIt() {
    startWithoutA();
    b.kill();
    a.start();
    island.assertConverges();
    island.run(1000);
    a.kill();
    b.start();
    formBAgainAfterAWrite();
    assertWaitsFor(c);
  }

  @Test
  void aMemberThatIsFormedAgainMakesNoMajorityWithOneThatNeverRan() {
    startWithoutA();

    formBAgainAfterAWrite();
    island.run(10_000);
    assertThat(b.alarmKinds()).contains("first-start");
    b.kill();
    b.start();
    assertWaitsFor(c);
    assertThat(b.disk.root().resolve("set-aside")).exists();
    assertThat(b.alarmKinds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneWhoseClockWasSetBackToTheFounding(boolean setRightLater) {
    startWithoutA();
    long epoch = island.scheduler.millis();
    island.assertConverges();
    island.run(120_000);
    kill(b, c);
    island.forgetHistory();
    b.clockErrorMs = epoch - island.scheduler.millis();
    MemoryDisk second = formed(b, "input", true);
    b.clockErrorMs = setRightLater ? 0 : b.clockErrorMs;
    b.restartOn(second);
    a.start();

    island.run(30_000);
    assertThat(b.alarmKinds()).contains("first-start");
    assertWaitsFor(c);
  }

  @Test
  void norDoesOneWhosePeersClockWasSetBackAlike() {
    startWithoutA();
    long epoch = island.scheduler.millis();
    island.run(120_000);
    kill(b, c);
    island.forgetHistory();
    a.clockErrorMs = epoch - island.scheduler.millis();
    b.clockErrorMs = a.clockErrorMs;
    b.restartOn(formed(b, "input", true));
    a.start();

    island.run(30_000);
    assertThat(island.nodes).noneMatch(Node::serves);
    a.clockErrorMs = 0;
    b.clockErrorMs = 0;
    assertWaitsFor(c);
  }

  @Test
  void norDoesOneWhoseFoundingWasCutShortJustAfterItTookEffect() {
    startWithoutA();
    kill(b, c);
    island.forgetHistory();
    MemoryDisk second = new MemoryDisk();
    Founding.expectPeers(second);
    Founding.found(second, island.members(), ChainMachine.first("input"));
    b.restartOn(second);
    a.start();
    assertWaitsFor(c);
  }

  @ParameterizedTest
  @CsvSource({"formed", "empty", "foreign", "vouched"})
  void aFirstStartEndsWithTheLastMemberOrTheOperatorsWord(String how) {
    island = new SimulatedIsland(1, 3);
    kill(island.nodes.toArray(Node[]::new));
    island.forgetHistory();
    a = island.nodes.get(0);
    b = island.nodes.get(1);
    c = island.nodes.get(2);
    a.restartOn(formed(a, "input", false));
    b.restartOn(formed(b, "input", true));
    island.run(10_000);
    assertThat(island.nodes).noneMatch(Node::serves);

    switch (how) {
      case "formed" -> c.restartOn(formed(c, "input", true));
      case "empty" -> c.restartOn(new MemoryDisk());
      case "foreign" -> c.restartOn(formed(c, "other input", false));
      default -> {}
    }
    if (!how.equals("formed")) {
      // A member without its folder cannot say what that folder knows.
      island.run(10_000);
      assertThat(a.serves() || b.serves()).isFalse();
      b.kill();
      Founding.trust(b.disk, b.member);
      b.start();
    }
    island.await("a start", () -> a.serves() && b.serves(), 10_000);
    assertThat(b.alarmKinds()).doesNotContain("first-start");

    kill(a, b, c);
    a.start();
    b.start();
    island.assertConverges();
  }

  private MemoryDisk formed(Node node, String input, boolean awaitsAll) {
    MemoryDisk disk = new MemoryDisk();
    Founding.found(disk, island.members(), ChainMachine.first(input));
    Founding.assign(disk, node.member, awaitsAll);
    return disk;
  }

  private void start(int size) {
    island = new SimulatedIsland(1, size);
    island.assertConverges();
    a = island.leader();
    b = island.followers().get(0);
    c = island.followers().get(1);
    island.run(3000);
  }

  /** Also lets their last messages end, which could give an old folder away. */
  private void kill(Node... nodes) {
    Stream.of(nodes).forEach(Node::kill);
    island.run(100);
  }

  private void startWithoutA() {
    island = new SimulatedIsland(1, 3);
    a = island.nodes.get(0);
    b = island.nodes.get(1);
    c = island.nodes.get(2);
    a.kill();
    island.assertConverges();
  }

  private void formBAgainAfterAWrite() {
    island.assertConverges();
    kill(b, c);
    island.forgetHistory();
    b.restartOn(formed(b, "input", true));
    a.start();
  }

  /** Starts C on an empty disk, runs until a file has come, and returns the disk that it had. */
  private MemoryDisk beginRefillOfC() {
    MemoryDisk own = c.disk;
    c.restartOn(new MemoryDisk());
    island.await(
        "a file",
        () ->
            Folders.list(c.disk.root().resolve("scratch")).stream()
                .anyMatch(incoming -> !Folders.list(incoming).isEmpty()),
        5000);
    return own;
  }

  /** Nobody serves until the members that hold the last write are back, and that is kept. */
  private void assertWaitsFor(Node... holders) {
    island.run(10_000);
    assertThat(island.nodes).noneMatch(Node::serves);
    island.network.heal();
    List.of(holders).forEach(Node::start);
    island.assertConverges();
  }
}
