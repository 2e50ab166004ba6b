package interisland.cluster.member;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.base.store.Folders;
import interisland.base.time.Scheduler;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.folder.PinnedCheckpoint;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedLog.Role;
import interisland.cluster.member.SimulatedIsland.Node;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class ClusterNodeTest {
  private final SimulatedIsland island = new SimulatedIsland(1, 3);

  public static Refusal refusalOf(SimulatedIsland island, CompletableFuture<?> future) {
    island.await("a refusal", future::isDone, 60_000);
    return (Refusal) future.exceptionNow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commandsResumeWithinASecondOfLosingTheLeader(boolean killed) {
    for (int seed = 0; seed < 50; seed++) {
      SimulatedIsland run = new SimulatedIsland(seed, seed % 2 == 0 ? 3 : 5);
      run.assertConverges();
      run.run(run.random.nextInt(200));
      Node follower = run.followers().getFirst();
      if (killed) {
        run.leader().kill();
      } else {
        run.leader().hosts().forEach(Scheduler.Host::pause);
      }
      CompletableFuture<Object> result = follower.propose(100);
      run.await("seed " + seed, result::isDone, 1000);
      assertThat(result).isCompleted();
    }
  }

  @Test
  void commandsResumeSoonerWhenTheDeadLeadersConnectionsClose() {
    int prompt = 0;
    for (int seed = 0; seed < 50; seed++) {
      SimulatedIsland run = new SimulatedIsland(seed, seed % 2 == 0 ? 3 : 5);
      run.assertConverges();
      Node leader = run.leader();
      List<Node> followers = run.followers();
      if (seed % 3 == 0) {
        run.network.cut(leader.member.address(), followers.getFirst().member.address());
        run.write(leader, 1);
        run.network.heal();
      }
      leader.kill();
      run.hangUp(leader, followers);
      long start = run.scheduler.millis();
      CompletableFuture<Object> result = followers.getLast().propose(100);
      run.await("seed " + seed, result::isDone, 300);
      assertThat(result).isCompleted();
      prompt += run.scheduler.millis() - start <= 50 ? 1 : 0;
    }
    assertThat(prompt).as("a few may meet a split vote").isGreaterThanOrEqualTo(45);
  }

  /** Its peers drop its first messages, until it has shown that its folder is the last one. */
  @Test
  void aNodeThatStartsAgainWaitsForNoTimer() {
    for (int seed = 0; seed < 30; seed++) {
      SimulatedIsland run = new SimulatedIsland(seed, seed % 2 == 0 ? 3 : 5);
      run.assertConverges();
      Node away = run.followers().getFirst();
      away.kill();
      run.write(run.leader(), 5);
      run.run(3000 + run.random.nextInt(1000));
      away.start();
      run.await("seed " + seed, away::serves, 100);
    }
  }

  @Test
  void oneBrokenConnectionCausesNoElectionAndPreventsNone() {
    island.assertConverges();
    Node leader = island.leader();
    int term = leader.log.status().term();
    for (Node follower : island.followers()) {
      island.hangUp(leader, List.of(follower));
      island.run(1000);
    }
    island.assertConverges();
    assertThat(leader.log.status().term()).isEqualTo(term);
    leader.kill();
    island.assertConverges();
  }

  @Test
  void theLongerLogWinsAgainstALaterTerm() {
    island.assertConverges();
    Node longer = island.leader();
    Node later = island.followers().getFirst();
    later.kill();
    island.write(longer, 3);
    island.nodes.forEach(Node::kill);
    try (LogStore log = new DataFolder(later.disk).open().log()) {
      log.setVote(new LogStore.Vote(50, later.member));
      log.sync();
    }
    longer.start();
    later.start();
    island.assertConverges();
  }

  @Test
  void aSlowCommandCausesNoElectionAndNoFailure() {
    island.assertConverges();
    Node leader = island.leader();
    int term = leader.log.status().term();
    CompletableFuture<Object> own = leader.propose(100);
    leader.state.pause();
    island.write(island.followers().getFirst(), 500);
    island.run(20_000);
    leader.state.resume();
    island.await(own);
    island.assertConverges();
    assertThat(leader.log.status().term()).isEqualTo(term);
  }

  @Test
  void commandsGatherOnlyWhileTwoEntriesAreUnderWay() {
    island.assertConverges();
    Node node = island.followers().getFirst();
    island.network.setDelayMicros(5000, 5000);
    long before = island.highestApplied();
    List<CompletableFuture<Object>> results = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      results.add(node.propose(100));
      island.run(1);
    }
    island.await("the last", results.getLast()::isDone, 60);
    assertThat(results).allMatch(result -> result.state() == Future.State.SUCCESS);
    assertThat(island.highestApplied() - before).isBetween(100L, 210L);
  }

  @Test
  void aLeaderKnowsWhetherAMajorityKeepsUpAndHandsOverIfItDoesNotItself() {
    island.assertConverges();
    Node leader = island.leader();
    List<Node> followers = island.followers();
    followers.getFirst().state.pause();
    island.write(leader, 100);
    assertThat(leader.log.majorityKeepsUp()).isTrue();
    followers.getLast().state.pause();
    island.write(leader, 100);
    assertThat(leader.log.majorityKeepsUp()).isFalse();
    followers.getLast().state.resume();
    island.await("the news", leader.log::majorityKeepsUp, 200);

    leader.state.pause();
    for (int i = 0; i < 300; i++) {
      island.write(followers.getLast(), 1);
      island.run(10);
    }
    assertThat(followers.getLast().log.role()).isEqualTo(Role.LEADER);
  }

  @Test
  void onlyASilentPeersConnectionIsMadeAnew() {
    island.assertConverges();
    Node silent = island.followers().getFirst();
    silent.kill();
    island.run(1000);
    assertThat(island.network.doubted).isEmpty();
    island.run(1200);
    assertThat(island.network.doubted).containsExactly(silent.member.address());
  }

  @Test
  void commandsProposedTogetherShareEntries() {
    island.assertConverges();
    Node follower = island.followers().getFirst();
    long before = island.highestApplied();
    List<CompletableFuture<Object>> results =
        Stream.generate(() -> follower.propose(100)).limit(5000).toList();
    island.await(results.getLast());
    assertThat(results).allMatch(result -> result.state() == Future.State.SUCCESS);
    assertThat(follower.machine.position - before).isEqualTo(10);
  }

  @Test
  void aLargeCommandTakesEffectOnceAcrossALeaderChangeAndCheckpoints() {
    island.assertConverges();
    Node leader = island.leader();
    Node follower = island.followers().getFirst();
    long position = follower.machine.position;
    long count = follower.machine.count;
    CompletableFuture<Object> large = follower.propose(6 << 20);
    island.await("some parts", () -> follower.machine.position > position + 8, 1000);
    leader.kill();
    assertThat(follower.machine.count).isEqualTo(count);
    island.await(large);
    leader.start();
    island.assertConverges();
  }

  @Test
  void aRefusalGoesToItsProposerAlone() {
    Node node = island.leader();
    CompletableFuture<Object> refused = node.log.propose(ChainMachine.command(-1, 8));
    island.await(node.propose(8));
    assertThat(refusalOf(island, refused).reason()).isEqualTo(Refusal.Reason.INVALID);
  }

  @Test
  void withoutAMajorityCommandsAreBoundedAndFail() {
    island.assertConverges();
    Node node = island.followers().getFirst();
    island.isolate(node);
    List<CompletableFuture<Object>> results =
        Stream.generate(() -> node.propose(8)).limit(100_001).toList();
    assertThat(refusalOf(island, results.getLast()).reason()).isEqualTo(Refusal.Reason.TOO_MANY);
    assertThat(refusalOf(island, results.getFirst()).reason())
        .isEqualTo(Refusal.Reason.UNAVAILABLE);
    island.network.heal();
    island.assertConverges();
  }

  @Test
  void aNodeALittleBehindCatchesUpFromTheLog() {
    SimulatedIsland roomy =
        new SimulatedIsland(1, 3, new CheckpointPolicy(16 << 10, 1000, 1 << 20));
    Node follower = roomy.followers().getFirst();
    follower.kill();
    roomy.write(roomy.leader(), 1000);
    follower.start();
    roomy.assertConverges();
    assertThat(follower.machine.restores).isEqualTo(1);
  }

  @Test
  void aCheckpointStaysUntilItsRestoreEnds() {
    Path first = overtakeRestore(folder -> assertThat(folder).isDirectory());
    assertThat(first).doesNotExist();
  }

  @Test
  void theFailureOfARestoreThatWasOvertakenIsHarmless() {
    overtakeRestore(
        _ -> {
          throw new MalformedException("its files were set aside");
        });
  }

  /** Has a later checkpoint installed during a follower's restore, and gives the first's folder. */
  private Path overtakeRestore(Consumer<Path> then) {
    Node follower = island.followers().getFirst();
    follower.kill();
    island.write(island.leader(), 2000);
    DataFolder data = new DataFolder(follower.disk);
    Path first = data.checkpoints().getLast();
    follower.start();
    follower.machine.duringRestore =
        folder -> {
          follower.state.pause();
          island.await("an install", () -> !data.checkpoints().getLast().equals(folder), 5000);
          island.run(100);
          follower.state.resume();
          then.accept(folder);
        };
    island.assertConverges();
    return first;
  }

  @Test
  void aDeadFollowerIsNotSentTheLogAgainAndAgain() {
    SimulatedIsland roomy = new SimulatedIsland(1, 3, CheckpointPolicy.DEFAULT);
    Node follower = roomy.followers().getFirst();
    follower.kill();
    roomy.write(roomy.leader(), 1000);
    roomy.run(1000);
    AtomicLong bytes = new AtomicLong();
    roomy.network.attach(follower.member.address()).listen(sent -> bytes.addAndGet(sent.length));
    roomy.run(5000);
    assertThat(bytes.get()).isBetween(1L, 50_000L);
    follower.start();
    roomy.assertConverges();
  }

  @Test
  void aNodeFarBehindGetsACheckpointEvenWhenNoMajorityExistsWithoutIt() {
    Node leader = island.leader();
    List<Node> followers = island.followers();
    followers.getFirst().kill();
    island.write(leader, 2000);
    followers.getLast().kill();
    followers.getFirst().start();
    island.assertConverges();
    assertThat(followers.getFirst().machine.restores).isEqualTo(2);
  }

  @Test
  void aPinnedCheckpointIsFreshAndOutlivesLaterOnes() {
    Node node = island.followers().getFirst();
    island.write(island.leader(), 5);
    long committed = island.highestApplied();
    PinnedCheckpoint pinned = island.await(node.log.pinCheckpoint());
    island.write(node, 1000);
    assertThat(Founding.verify(pinned.folder())).isGreaterThan(committed);
    pinned.close();
    island.run(100);
    assertThat(Folders.list(node.disk.root().resolve("checkpoints")))
        .hasSize(1)
        .doesNotContain(pinned.folder());
  }

  @Test
  void theLeaderCanBeReplacedUnderLoad() {
    island.assertConverges();
    Node old = island.leader();
    Node writer = island.followers().getFirst();
    Node fresh = island.newNode();
    fresh.start();
    CompletableFuture<List<Member>> voters = old.log.replace(old.member.name(), fresh.member);
    for (int i = 0; i < 1000 && !voters.isDone(); i++) {
      island.write(writer, 1);
      island.run(10);
    }
    assertThat(voters.resultNow()).hasSize(3).contains(fresh.member).doesNotContain(old.member);
    island.assertConverges();
    assertThat(old.log.role()).isEqualTo(Role.CATCHING_UP);
    assertThat(old.alarmKinds()).contains("not-a-member");
  }

  @Test
  void aChangeOfVotersWaitsUntilReadersHaveReachedTheLast() {
    Node leader = island.leader();
    island.shown = island.members();
    Node fresh = island.newNode();
    fresh.start();
    CompletableFuture<List<Member>> voters =
        leader.log.replace(island.followers().getFirst().member.name(), fresh.member);
    island.run(10_000);
    assertThat(island.voters()).hasSize(4);
    island.shown = null;
    assertThat(island.await(voters)).hasSize(3);
  }

  @Test
  void aReplacementSurvivesTheDeathOfAnotherMemberBetweenItsSteps() {
    Node leader = island.leader();
    Node old = island.followers().getFirst();
    Node victim = island.followers().getLast();
    Node fresh = island.newNode();
    fresh.start();
    CompletableFuture<List<Member>> voters = leader.log.replace(old.member.name(), fresh.member);
    island.await("the first step", () -> leader.log.status().voters().size() != 3, 10_000);
    victim.kill();

    assertThat(island.await(voters))
        .containsExactlyInAnyOrder(leader.member, victim.member, fresh.member);
    island.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplacementThatWasInterruptedIsGivenAgain(boolean oldRuns) {
    Node leader = island.leader();
    Node old = island.followers().getFirst();
    Node taker = island.followers().getLast();
    if (!oldRuns) {
      old.kill();
    }
    Node fresh = island.newNode();
    fresh.start();
    island.run(3000);
    island.shown = island.members().subList(0, 3);
    var _ = taker.log.replace(old.member.name(), fresh.member);
    island.run(5000);
    assertThat(island.voters()).hasSize(oldRuns ? 4 : 2);
    taker.restartOn(taker.disk);
    island.shown = null;
    island.assertConverges();

    for (int again = 0; again < 2; again++) {
      assertThat(island.await(taker.log.replace(old.member.name(), fresh.member)))
          .containsExactlyInAnyOrder(leader.member, taker.member, fresh.member);
    }
  }

  @Test
  void aReplacementByAnotherMembersNameRemovesNobody() {
    Node leader = island.leader();
    Node old = island.followers().getFirst();
    Member stays = island.followers().getLast().member;
    old.kill();
    island.run(3000);
    for (Member clashing :
        List.of(
            new Member(stays.name(), old.member.address()), new Member("new", stays.address()))) {
      assertThat(refusalOf(island, leader.log.replace(old.member.name(), clashing)))
          .hasMessageContaining("already has the name or address");
    }
    assertThat(island.voters()).hasSize(3);
  }

  @Test
  void aReplacementWithAMistakenNameIsRefused() {
    Node leader = island.leader();
    Member one = island.followers().getFirst().member;
    Member other = island.followers().getLast().member;
    assertThat(refusalOf(island, leader.log.replace("nobody", island.newNode().member)))
        .hasMessageContaining("nobody is not a member");
    assertThat(refusalOf(island, leader.log.replace(one.name(), one)))
        .hasMessageContaining("already a member");
    assertThat(refusalOf(island, leader.log.replace(one.name(), other)))
        .hasMessageContaining("already a member");
  }

  @Test
  void anEarlierReplacementDoesNotExcuseAMistakenName() {
    Node leader = island.leader();
    Member stays = island.followers().getFirst().member;
    Node old = island.followers().getLast();
    Node fresh = island.newNode();
    fresh.start();
    island.run(3000);
    island.await(leader.log.replace(old.member.name(), fresh.member));

    assertThat(refusalOf(island, leader.log.replace(stays.name(), fresh.member)))
        .hasMessageContaining("already a member");
    assertThat(refusalOf(island, leader.log.replace("nobody", fresh.member)))
        .hasMessageContaining("nobody is not a member");
  }

  @Test
  void anIslandOfTwoRefusesAMistakenOldName() {
    SimulatedIsland two = new SimulatedIsland(1, 2);
    Node leader = two.leader();
    assertThat(refusalOf(two, leader.log.replace("nobody", two.newNode().member)))
        .hasMessageContaining("nobody is not a member");
  }

  @Test
  void anIslandOfFourRefusesAReplacementByAMember() {
    SimulatedIsland four = new SimulatedIsland(1, 4);
    Node leader = four.leader();
    List<Node> followers = four.followers();
    var order = leader.log.replace(followers.getFirst().member.name(), followers.getLast().member);
    four.run(10_000);
    assertThat(four.voters()).hasSize(4);
    assertThat(refusalOf(four, order)).hasMessageContaining("already a member");
  }

  @Test
  void aReplacementThatWasUndoneExcusesNoOrder() {
    Node leader = island.leader();
    Node old = island.followers().getFirst();
    Node fresh = island.newNode();
    fresh.start();
    island.run(3000);
    island.await(leader.log.replace(old.member.name(), fresh.member));
    island.await(leader.log.add(old.member));

    assertThat(refusalOf(island, leader.log.replace(old.member.name(), fresh.member)))
        .hasMessageContaining("already a member");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplacementIsFinishedAtItsNewNodeAfterAPowerCut(boolean oldRuns) {
    Node leader = island.leader();
    Node old = island.followers().getFirst();
    Node other = island.followers().getLast();
    if (!oldRuns) {
      old.kill();
    }
    Node fresh = island.newNode();
    fresh.start();
    island.run(3000);
    island.shown = island.members().subList(0, 3);
    var _ = fresh.log.replace(old.member.name(), fresh.member);
    island.run(5000);
    assertThat(island.voters()).hasSize(oldRuns ? 4 : 2);
    List.of(leader, other, fresh).forEach(node -> node.restartOn(node.disk));
    island.shown = null;
    island.assertConverges();
    island.run(1000);

    assertThat(island.await(fresh.log.replace(old.member.name(), fresh.member)))
        .containsExactlyInAnyOrder(leader.member, other.member, fresh.member);
  }

  @Test
  void anIslandThatGrewRefusesAReplacementByAMember() {
    SimulatedIsland grown = new SimulatedIsland(1, 1);
    Node first = grown.leader();
    for (int i = 0; i < 2; i++) {
      Node next = grown.newNode();
      next.start();
      grown.run(2000);
      grown.await(first.log.add(next.member));
      grown.assertConverges();
    }
    Node second = grown.nodes.get(1);
    assertThat(refusalOf(grown, second.log.replace("node-2", first.member)))
        .hasMessageContaining("already a member");
    assertThat(refusalOf(grown, second.log.replace("node-0", grown.nodes.getLast().member)))
        .hasMessageContaining("already a member");
  }

  @Test
  void aLoneNodeGrowsToThreeAndShrinksAgain() {
    SimulatedIsland small = new SimulatedIsland(1, 1);
    Node first = small.leader();
    for (int i = 0; i < 2; i++) {
      Node next = small.newNode();
      next.start();
      small.run(2000);
      small.write(first, 300);
      small.await(first.log.add(next.member));
      small.assertConverges();
    }
    Node last = small.nodes.getLast();
    small.await(last.log.remove("node-0"));
    assertThat(small.await(last.log.remove("node-1"))).containsExactly(last.member);
    small.assertConverges();
    assertThat(refusalOf(small, last.log.remove("node-2")))
        .hasMessageContaining("no running majority");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 600, 1000, 1400})
  void aNodeThatHasJustDiedDoesNotCountTowardsARemoval(int millisDead) {
    island.assertConverges();
    Node leader = island.leader();
    List<Node> followers = island.followers();
    followers.getFirst().kill();
    island.run(millisDead);
    assertThat(refusalOf(island, leader.log.remove(followers.getLast().member.name())))
        .hasMessageContaining("no running majority");
    assertThat(island.voters()).hasSize(3);
    island.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7, 8, 9})
  void aCommandNeedsMoreThanHalfOfTheVoters(int size) {
    assertOnlyAMajorityCommits(new SimulatedIsland(1, size));
  }

  @Test
  void aCommandNeedsThreeOfFourVotersAfterAChange() {
    Node fresh = island.newNode();
    fresh.start();
    island.await(island.leader().log.add(fresh.member));
    assertOnlyAMajorityCommits(island);

    SimulatedIsland five = new SimulatedIsland(1, 5);
    five.await(five.leader().log.remove(five.followers().getFirst().member.name()));
    assertOnlyAMajorityCommits(five);
  }

  private static void assertOnlyAMajorityCommits(SimulatedIsland island) {
    island.assertConverges();
    Node leader = island.leader();
    List<Node> followers = island.followers();
    int spare = followers.size() / 2;
    followers.subList(0, spare).forEach(Node::kill);
    island.write(leader, 3);
    followers.get(spare).kill();
    CompletableFuture<Object> result = leader.propose(100);
    island.await("an outcome", result::isDone, 60_000);
    assertThat(result).isCompletedExceptionally();
  }

  @Test
  void unsafeChangesOfMembersAreRefused() {
    Node leader = island.leader();
    List<Node> followers = island.followers();
    followers.getFirst().kill();
    island.run(3000);
    assertThat(refusalOf(island, leader.log.remove(followers.getLast().member.name())))
        .hasMessageContaining("no running majority");
    assertThat(refusalOf(island, leader.log.remove("nobody")).reason())
        .isEqualTo(Refusal.Reason.NOT_FOUND);
    assertThat(refusalOf(island, leader.log.add(new Member("absent", "absent:1"))))
        .hasMessageContaining("is not running");
    assertThat(island.await(leader.log.remove(followers.getFirst().member.name()))).hasSize(2);
  }
}
