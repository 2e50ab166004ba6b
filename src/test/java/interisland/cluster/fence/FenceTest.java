package interisland.cluster.fence;

import static interisland.cluster.fence.FenceIsland.STALL_MS;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.log.Incarnation;
import interisland.cluster.log.Member;
import interisland.cluster.log.Showable;
import interisland.cluster.state.View;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FenceTest {
  private final FenceIsland island = new FenceIsland(1, "a", "b", "c");

  private <T> CompletableFuture<T> within(long millis, CompletableFuture<T> future) {
    assertThat(island.scheduler.runUntil(future::isDone, millis))
        .as("ends in %d ms", millis)
        .isTrue();
    return future;
  }

  @Test
  void aLookupAsksOnePeer() {
    long before = island.datagrams;
    within(1, island.node("a").lookUp()).join();
    assertThat(island.datagrams - before).isEqualTo(2);
  }

  @Test
  void aNodeThatHasLostItsFloorCountsInNoRoundUntilItHasAnother() {
    island.node("b").host.kill();
    island.node("c").fence.loseFloor();
    assertThat(within(1000, island.node("c").lookUp())).isCompletedExceptionally();
    assertThat(within(1000, island.node("a").lookUp())).isCompletedExceptionally();
    long newest = island.commit();
    island.scheduler.runFor(10);
    island.node("c").fence.regainFloor();
    island.scheduler.runFor(300);
    assertThat(within(10, island.node("a").lookUp())).isCompletedWithValue(newest);
  }

  @Test
  void aLoneNodeSendsNothing() {
    FenceIsland lone = new FenceIsland(1, "a");
    CompletableFuture<View> read = lone.node("a").fence.readAtLeast(lone.commit());
    lone.scheduler.runFor(1000);
    assertThat(read).isCompleted();
    assertThat(lone.datagrams).isZero();
  }

  @Test
  void anIdleNodeAsksEachPeerFiveTimesASecond() {
    long before = island.datagrams;
    island.scheduler.runFor(10_000);
    assertThat(island.datagrams - before).isLessThanOrEqualTo(10 * 5 * 2 * 6);
  }

  @Test
  void aPausedNodeCostsTheOthersAFewMillisecondsOnce() {
    island.node("b").host.pause();
    within(3, island.node("a").lookUp()).join();
    for (int i = 0; i < 1000; i++) {
      island.commit();
      within(1, island.node("a").lookUp()).join();
      within(1, island.node("c").lookUp()).join();
      island.scheduler.runFor(1);
    }
    long last = island.commit();
    within(2, island.node("c").fence.readAtLeast(last)).join();
  }

  @Test
  void aChangeShowsSoonThoughAPeerHasJustDied() {
    island.node("b").host.kill();
    within(270, island.node("a").fence.readAtLeast(island.commit())).join();
  }

  @Test
  void withoutAMajorityReadsAreRefusedAtOnceUntilOneReturns() {
    island.node("b").host.kill();
    island.node("c").host.kill();
    Fence fence = island.node("a").fence;
    assertThat(within(250, fence.read())).isCompletedExceptionally();
    assertThat(fence.mayAnswer()).isFalse();
    assertThat(fence.read()).isCompletedExceptionally();
    island.start("c");
    island.scheduler.runFor(5);
    within(3, fence.read()).join();
  }

  @Test
  void aLongPauseOfItsOwnRefusesNothing() {
    CompletableFuture<View> read = island.node("a").fence.read();
    island.node("a").host.pause();
    island.scheduler.runFor(5000);
    island.node("a").host.resume();
    within(1, read).join();
  }

  @Test
  void aSlowPeerIsWaitedForAndThenPassesItsQueriesOn() {
    island.node("b").applyMicros = 10_000_000;
    island.scheduler.runFor(5);
    long position = island.commit();
    island.scheduler.runFor(2900);
    assertThat(within(1, island.node("a").lookUp()).join()).isZero();
    island.scheduler.runFor(200);
    assertThat(within(1, island.node("a").lookUp()).join()).isEqualTo(position);
    assertThat(within(4, island.node("b").lookUp()).join()).isEqualTo(position);
    assertThat(island.node("b").fence.latest().position()).isZero();
  }

  @Test
  void aStalledPeerHoldsUpOneUpdateAndNoMore() {
    island.node("b").applyMicros = 100_000_000;
    island.scheduler.runFor(5);
    CompletableFuture<View> shown = island.node("a").fence.readAtLeast(island.commit());
    island.scheduler.runFor(STALL_MS - 200);
    assertThat(shown).isNotDone();
    within(200, shown).join();
    within(2, island.node("a").fence.readAtLeast(island.commit())).join();
  }

  @Test
  void anUpdateWaitsOnlyAMomentForAPeerThatStandsAside() {
    island.node("b").applyMicros = 10_000_000;
    island.node("a").fence.excuse(List.of(new Member("b", "b")));
    island.scheduler.runFor(5);
    CompletableFuture<View> shown = island.node("a").fence.readAtLeast(island.commit());
    island.scheduler.runFor(15);
    assertThat(shown).isNotDone();
    within(25, shown).join();
  }

  @Test
  void aPauseOfItsCollectorDoesNotLeaveAPeerBehind() {
    island.node("b").host.pause();
    CompletableFuture<View> shown = island.node("a").fence.readAtLeast(island.commit());
    island.scheduler.runFor(80);
    assertThat(shown).isNotDone();
    island.node("b").host.resume();
    within(2, shown).join();
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 40, 150})
  void bulkWorkThatYieldsGoesAtTheSlowestPaceAndUpdatesLeaveNobodyBehind(int msAnEntry) {
    Fence a = island.node("a").fence;
    Fence b = island.node("b").fence;
    island.node("b").applyMicros = 1000 * msAnEntry;
    island.node("b").fetchesCheckpoints = false;
    CompletableFuture<View> update = within(1, a.read());
    for (int ms = 0; ms < 30_000; ms += 10) {
      if (ms % 2000 == 0) {
        assertThat(update).isCompleted();
        update = a.readAtLeast(island.commit());
      } else if (ms % (msAnEntry / 15 * 10) == 0 && !a.isAnyTrailing()) {
        island.commit();
      }
      CompletableFuture<Optional<View>> lookup = b.readPromptly();
      island.scheduler.runFor(10);
      assertThat(lookup.getNow(Optional.empty())).as("b's own view at %d ms", ms).isPresent();
    }
    assertThat(island.log.size()).isGreaterThan(27_000 / msAnEntry);
  }

  @Test
  void aNodeKnowsThatItTrailsItself() {
    outrunB(1500);
    assertThat(island.node("b").fence.isAnyTrailing()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"dead", "stalled", "aside"})
  void bulkWorkDoesNotYieldToAPeerThatItCannotHelp(String fault) {
    Fence a = island.node("a").fence;
    outrunB(1500);
    assertThat(a.isAnyTrailing()).isTrue();
    switch (fault) {
      case "dead" -> island.node("b").host.kill();
      case "stalled" -> island.node("b").applyMicros = 100_000_000;
      default -> a.excuse(List.of(new Member("b", "b")));
    }
    assertThat(island.scheduler.runUntil(() -> !a.isAnyTrailing(), 5100)).isTrue();
    assertThat(island.node("b").fence.latest().position()).isLessThan(a.latest().position());
  }

  /** Commits every 10 ms for so long, while b needs about 20 ms for each. */
  private long outrunB(int millis) {
    island.node("b").applyMicros = 20_000;
    island.node("b").fetchesCheckpoints = false;
    long position = 0;
    for (int ms = 0; ms < millis; ms += 10) {
      position = island.commit();
      island.scheduler.runFor(10);
    }
    return position;
  }

  @Test
  void aPeerThatKeepsBuildingIsWaitedForUntilItLagsByThreeSeconds() {
    outrunB(2000);
    long shown = within(1, island.node("a").lookUp()).join();
    assertThat(shown).isPositive().isLessThanOrEqualTo(island.node("b").fence.latest().position());

    long last = outrunB(6000);
    assertThat(within(1, island.node("a").lookUp()).join()).isEqualTo(last);
  }

  @Test
  void anUpdateWaitsForItToo() {
    long position = outrunB(2000);

    within(2200, island.node("a").fence.readAtLeast(position)).join();

    assertThat(island.node("b").fence.latest().position()).isEqualTo(position);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void aNodeLeftBehindOutlivesThePeerThatItPassesTo(String dying) {
    island.node("b").applyMicros = 10_000_000;
    island.scheduler.runFor(5);
    long position = island.commit();
    var _ = island.node("a").fence.readAtLeast(position);
    island.scheduler.runFor(STALL_MS);
    assertThat(within(1, island.node("a").lookUp()).join()).isEqualTo(position);
    assertThat(within(4, island.node("b").lookUp()).join()).isEqualTo(position);

    island.node(dying).host.kill();
    CompletableFuture<Long> passed = island.node("b").lookUp();
    island.scheduler.runFor(5);
    island.node("b").fence.publish(island.log.getLast()); // too late for that lookup

    assertThat(within(15, passed).join()).isEqualTo(position);
  }

  @Test
  void aStrandedNodeRefusesTheReadsThatWaitForALaterView() {
    long built = island.commit();
    island.scheduler.runFor(5);
    island.node("b").applyMicros = 10_000_000;
    island.scheduler.runFor(5);
    var _ = island.node("a").fence.readAtLeast(island.commit());
    island.scheduler.runFor(STALL_MS);
    var read = island.node("b").fence.readAtLeast(built);
    island.scheduler.runFor(300);
    assertThat(read).isNotDone();

    island.node("b").fence.strand();
    island.scheduler.runFor(1);
    assertThat(read).isCompletedExceptionally();
  }

  @Test
  void aNodeThatHasHelpedToShowAViewCannotDisownIt() {
    island.node("c").host.kill();
    long position = island.commit();
    within(300, island.node("a").fence.readAtLeast(position)).join();

    assertThat(island.node("b").fence.confine(Showable.ALL.before(position))).isFalse();
    assertThat(island.node("b").fence.confine(Showable.ALL.before(position + 1))).isTrue();
    assertThat(within(1, island.node("a").lookUp()).join()).isEqualTo(position);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatVotedToSkipAnEntryHelpsNobodyToShowIt(boolean skipped) {
    island.node("c").host.kill();
    long position = island.commit();
    Fence voter = island.node("b").fence;
    assertThat(voter.confine(skipped ? Showable.from(position + 1) : Showable.ALL.before(position)))
        .isTrue();
    Fence other = island.start("a").fence;
    island.scheduler.runFor(200);
    assertThat(within(300, other.read())).isCompletedExceptionally();

    assertThat(voter.confine(Showable.ALL)).isTrue();
    island.scheduler.runFor(300);
    assertThat(within(3, other.read()).join().position()).isEqualTo(position);
  }

  @Test
  void aNodeThatHasNotJoinedCountsInNoRound() {
    island.node("c").host.kill();
    for (int i = 0; i < 1000; i++) {
      island.commit();
    }
    FenceIsland.Node restarted = island.start("b");
    restarted.host.pause();
    assertThat(restarted.joined).isFalse();
    assertThat(restarted.fence.read()).isCompletedExceptionally();
    restarted.applyMicros = 10_000_000;
    restarted.host.resume();
    assertThat(within(250, island.node("a").fence.read())).isCompletedExceptionally();
  }

  /** Starts b again, far behind and with a state loop that does not move. */
  private FenceIsland.Node restartWithoutAView(String giver) {
    for (int i = 0; i < 1000; i++) {
      island.commit();
    }
    FenceIsland.Node restarted = island.start("b");
    restarted.applyMicros = 100_000_000;
    restarted.fetchesCheckpoints = false;
    restarted.askForFloor(island.node(giver));
    island.scheduler.runFor(200);
    assertThat(restarted.joined).isFalse();
    return restarted;
  }

  @Test
  void oneViewAndOneFloorAreEnoughToAnswerAtBothNodes() {
    FenceIsland.Node restarted = restartWithoutAView("a");
    island.node("c").host.kill();
    long last = island.log.getLast().position();

    assertThat(within(5, island.node("a").lookUp()).join()).isEqualTo(last);
    assertThat(within(15, restarted.lookUp()).join()).isEqualTo(last);
    assertThat(restarted.fence.mayAnswer()).as("its health").isFalse();
    assertThat(within(5200, restarted.fence.read()))
        .as("its own old view")
        .isCompletedExceptionally();
  }

  @Test
  void aNodeWithOnlyAFloorStopsAPeerThatIsBehind() {
    island.node("a").applyMicros = 100_000_000;
    island.cutLinks.addAll(List.of("ac", "ca", "ab", "ba"));
    island.scheduler.runFor(5);
    within(300, island.node("c").fence.readAtLeast(island.commit())).join();
    restartWithoutAView("c");
    island.node("c").host.kill();
    island.cutLinks.clear();
    island.scheduler.runFor(300);

    CompletableFuture<View> read = island.node("a").fence.read();
    island.scheduler.runFor(100);
    assertThat(read).isNotDone();
    island.node("a").fence.publish(island.log.getLast());
    assertThat(within(5, read).join().position()).isEqualTo(island.log.getLast().position());
  }

  @Test
  void aNewFloorDoesNotLeaveBehindASlowPeerThatWasWaitedFor() {
    island.node("a").applyMicros = 100_000_000;
    island.node("b").host.kill();
    island.scheduler.runFor(5);
    restartWithoutAView("c");
    island.node("c").host.kill();

    assertThat(within(5, island.node("a").fence.read()).join().position()).isZero();
  }

  @Test
  void aNewFloorCoversWhatItsGiverHasNotHeardOf() {
    island.cutLinks.addAll(List.of("ac", "ca", "ab", "ba"));
    long shown = island.commit();
    within(300, island.node("c").fence.readAtLeast(shown)).join();
    island.node("c").host.kill();
    island.node("b").host.kill();
    island.cutLinks.clear();
    restartWithoutAView("a");
    island.scheduler.runFor(400);

    assertThat(within(5, island.node("a").fence.read()).join().position())
        .isGreaterThanOrEqualTo(shown);
  }

  /** Of the five, only c still knows what b, c and d showed, and it is cut off. */
  @Test
  void twoNodesThatStartTogetherDoNotVouchForEachOther() {
    FenceIsland five = new FenceIsland(1, "a", "b", "c", "d", "e");
    for (String out : List.of("a", "e")) {
      List.of("b", "c", "d").forEach(in -> five.cutLinks.addAll(List.of(in + out, out + in)));
    }
    long shown = five.commit();
    CompletableFuture<View> first = five.node("c").fence.readAtLeast(shown);
    five.scheduler.runFor(300);
    assertThat(first.resultNow().position()).isEqualTo(shown);

    five.cutLinks.clear();
    List.of("a", "b", "d", "e")
        .forEach(name -> five.cutLinks.addAll(List.of(name + "c", "c" + name)));
    for (String name : List.of("b", "d")) {
      five.node(name).host.kill();
    }
    for (int i = 0; i < 100; i++) {
      five.commit();
    }
    for (String name : List.of("b", "d")) {
      FenceIsland.Node restarted = five.start(name);
      restarted.applyMicros = 100_000_000;
      restarted.askForFloor(five.node("a"));
    }

    List<Long> seen = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      var _ = five.node("a").fence.read().thenAccept(view -> seen.add(view.position()));
      five.scheduler.runFor(10);
    }
    assertThat(five.node("b").joined || five.node("d").joined).isFalse();
    assertThat(seen).isNotEmpty().allMatch(position -> position >= shown);
  }

  @Test
  void aNodeWithOnlyAFloorRefusesAtOnceWhenNoPeerHasAView() {
    FenceIsland.Node restarted = restartWithoutAView("a");
    List.of("a", "c").forEach(name -> island.node(name).host.kill());
    island.scheduler.runFor(700);

    assertThat(restarted.lookUp()).isCompletedExceptionally();
  }

  @Test
  void aRestartedNodeStillVouchesForWhatWasShown() {
    island.node("a").applyMicros = 100_000_000;
    island.cutLinks.addAll(List.of("ba", "ca"));
    island.scheduler.runFor(5);
    long position = island.commit();
    within(300, island.node("c").fence.readAtLeast(position)).join();
    island.node("c").host.kill();
    island.start("b");
    island.cutLinks.clear();
    island.scheduler.runFor(200);
    assertThat(within(10, island.node("a").lookUp()).join()).isEqualTo(position);
  }

  @Test
  void aFloorLearnedFromOldVotersIsCheckedWithTheNewOnes() {
    List.of("d", "e").forEach(island::start);
    island.node("a").applyMicros = 100_000_000;
    island.scheduler.runFor(5);
    for (List<String> voters :
        List.of(List.of("a", "b", "c", "d"), List.of("a", "b", "c", "d", "e"))) {
      within(STALL_MS, island.node("b").fence.readAtLeast(island.commit(voters))).join();
    }
    island.cutLinks.addAll(List.of("ca", "cb", "da", "db", "ea", "eb"));
    long position = island.commit();
    within(300, island.node("d").fence.readAtLeast(position)).join();

    Fence stale = island.node("a").fence;
    CompletableFuture<View> read = stale.read();
    island.scheduler.runFor(5);
    island.cutLinks.clear();
    island.log.subList(1, 3).forEach(stale::publish);
    island.scheduler.runFor(50);
    assertThat(read).isNotDone();
    stale.publish(island.log.getLast());
    assertThat(within(5, read).join().position()).isEqualTo(position);
  }

  @Test
  void replayedAndForeignRepliesProveNothing() {
    within(1, island.node("a").lookUp()).join();
    List<Runnable> replays = List.copyOf(island.recording);
    island.node("b").host.kill();
    island.node("c").host.kill();
    for (FenceIsland.Node node : List.of(island.node("a"), island.start("a"))) {
      CompletableFuture<View> read = node.fence.read();
      for (int i = 0; i < 100; i++) {
        replays.forEach(Runnable::run);
        island.scheduler.runFor(1);
      }
      assertThat(read.state()).isNotEqualTo(Future.State.SUCCESS);
    }
  }

  /** A peer may reply, start again and ask for this node's floor before its thread runs on. */
  @Test
  void aNodesOwnFloorHasRisenWhenItsProbeLeaves() {
    List<byte[]> pings = new ArrayList<>();
    Fence peer =
        new Fence(
            new Member("b", "b"),
            Member::address,
            island.world,
            (_, bytes) -> pings.add(bytes),
            new Random(1));
    peer.publish(island.log.getFirst());
    peer.useSecret("secret".getBytes(StandardCharsets.UTF_8));
    peer.join("tharsis 1");
    island.commit();
    island.scheduler.runFor(20);
    Fence fence = island.node("a").fence;
    byte[] before = fence.receive(pings.getFirst());

    List<byte[]> meanwhile = new ArrayList<>();
    fence
        .newRounds((_, _) -> meanwhile.add(fence.receive(pings.getFirst())), (_, _) -> {})
        .begin(0);

    assertThat(meanwhile.getFirst())
        .isNotEqualTo(before)
        .isEqualTo(fence.receive(pings.getFirst()));
  }

  @Test
  void onlyAnIntactProbeOfThisFoundingIsAnswered() {
    List<byte[]> sent = new ArrayList<>();
    for (String founding : List.of("tharsis 1", "tharsis 2")) {
      Fence fence =
          new Fence(
              new Member("b", "b"),
              Member::address,
              island.world,
              (to, bytes) -> sent.add(bytes),
              new Random(1));
      fence.publish(island.log.getFirst());
      fence.useSecret("secret".getBytes(StandardCharsets.UTF_8));
      fence.join(founding);
    }
    island.scheduler.runFor(1);
    Fence receiver = island.node("a").fence;
    assertThat(receiver.receive(sent.getFirst())).isNotNull();
    assertThat(receiver.receive(sent.getLast())).isNull();
    for (int at = 0; at < sent.getFirst().length; at++) {
      byte[] damaged = sent.getFirst().clone();
      damaged[at] ^= 1;
      assertThat(receiver.receive(damaged)).isNull();
      assertThat(receiver.receive(Arrays.copyOf(sent.getFirst(), at))).isNull();
    }
  }

  @Test
  void newVotersShowNothingWhileTheOldOnesCouldStillAnswer() {
    for (String from : List.of("a", "b")) {
      for (String to : List.of("c", "d", "e")) {
        island.cutLinks.addAll(List.of(from + to, to + from));
      }
    }
    List.of("d", "e").forEach(island::start);
    List.of("a", "b").forEach(name -> island.node(name).applyMicros = 100_000_000);
    island.scheduler.runFor(5);
    island.commit(List.of("a", "b", "c", "d"));
    island.commit(List.of("a", "b", "c", "d", "e"));
    island.scheduler.runFor(2000);
    assertThat(within(1, island.node("a").lookUp()).join()).isZero();
    assertThat(within(250, island.node("d").fence.read())).isCompletedExceptionally();
  }

  @Test
  void theLastOfTwoVotersCarriesOnWithoutTheRemovedOne() {
    long two = island.commit(List.of("a", "b"));
    within(5, island.node("a").fence.readAtLeast(two)).join();
    List.of("b", "c").forEach(name -> island.node(name).host.kill());
    within(5, island.node("a").fence.readAtLeast(island.commit(List.of("a")))).join();
  }

  @Test
  void aNodeWhoseLogMissedARefillLearnsOfItFromItsPeers() {
    FenceIsland five = fiveThatKnowOfARefill("b", "c", "d", "e");
    CompletableFuture<Long> lookup = five.node("a").lookUp();
    five.scheduler.runFor(1000);
    assertThat(lookup).isCompletedWithValue(0L);
  }

  @Test
  void itThenMakesNoMajorityWithTheReplacedMachine() {
    FenceIsland five = fiveThatKnowOfARefill("b", "c", "d");
    five.node("c").host.kill();
    five.node("d").host.kill();
    var lookups = List.of(five.node("a").lookUp(), five.node("e").lookUp());
    five.scheduler.runFor(2000);
    assertThat(lookups).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  /** Only these have heard from the log that E has a new folder. */
  private static FenceIsland fiveThatKnowOfARefill(String... told) {
    FenceIsland five = new FenceIsland(1, "a", "b", "c", "d", "e");
    for (FenceIsland.Node node : five.nodes.values()) {
      five.log.getLast().voters().forEach(each -> node.fence.know(each, Incarnation.first(1, 0)));
    }
    for (String name : told) {
      five.node(name).fence.know(new Member("e", "e"), Incarnation.first(7, 1));
    }
    five.scheduler.runFor(2000);
    return five;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeThatPassesItsLookupsOnHasOtherReadsWaitFiveSecondsForItsView(boolean inTime) {
    for (int entry = 0; entry < 100; entry++) {
      island.commit();
    }
    island.scheduler.runFor(300);
    FenceIsland.Node node = island.start("c");
    node.fetchesCheckpoints = false;
    node.applyMicros = 1_000_000;
    node.askForFloor(island.node("a"));
    assertThat(island.scheduler.runUntil(node.fence::passesAll, 1000)).isTrue();

    var read = node.fence.read();
    island.scheduler.runFor(2000);
    assertThat(read).isNotDone();
    node.applyMicros = inTime ? 200 : node.applyMicros;
    assertThat(within(3200, read).isCompletedExceptionally()).isEqualTo(!inTime);
  }
}
