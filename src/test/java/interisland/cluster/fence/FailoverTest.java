package interisland.cluster.fence;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.cluster.log.Floor;
import interisland.cluster.log.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the death of a node costs while another, b, is behind. */
class FailoverTest {
  private static final int LOOKUPS_PER_MS = 7;

  private final FenceIsland island = new FenceIsland(1, "a", "b", "c");

  private record Service(int longestSilenceMs, int answered, long slowestMs) {}

  /** Asks b at a third of an island's peak rate. */
  private Service load(int millis) {
    List<Long> delays = new ArrayList<>();
    int silence = 0;
    int longest = 0;
    for (int ms = 0; ms < millis; ms++) {
      int before = delays.size();
      long asked = island.world.nanos();
      for (int i = 0; i < LOOKUPS_PER_MS; i++) {
        var _ = island.node("b").lookUp().thenRun(() -> delays.add(island.world.nanos() - asked));
      }
      island.scheduler.runFor(1);
      silence = delays.size() > before ? 0 : silence + 1;
      longest = Math.max(longest, silence);
    }
    long slowest = delays.stream().mapToLong(nanos -> nanos / 1_000_000).max().orElse(0);
    return new Service(longest, delays.size(), slowest);
  }

  private void leaveBehind() {
    island.node("b").applyMicros = 100_000_000;
    island.scheduler.runFor(5);
    CompletableFuture<?> shown = island.node("a").fence.readAtLeast(island.commit());
    assertThat(island.scheduler.runUntil(shown::isDone, FenceIsland.STALL_MS)).isTrue();
    island.scheduler.runFor(280);
    assertThat(shown).isCompleted();
  }

  @ParameterizedTest
  @CsvSource({"a, 300", "c, 300", "a, 600", "c, 600", "a, 2000", "c, 2000"})
  void aSurvivorThatCannotKeepUpIsNotSwamped(String dying, int microsPerQuery) {
    leaveBehind();
    assertThat(load(100).answered()).isGreaterThan(90 * LOOKUPS_PER_MS);
    island.node(dying).host.kill();
    island.nodes.values().forEach(node -> node.passedQueryMicros = microsPerQuery);

    Service service = load(3000);

    assertThat(service.longestSilenceMs()).as("%s", service).isLessThanOrEqualTo(50);
    assertThat(service.answered()).as("%s", service).isGreaterThan(2_500_000 / microsPerQuery);
  }

  @ParameterizedTest
  @CsvSource({"a, c", "c, a"})
  void queriesStopGoingToADeadPeerThatWasFurthestAhead(String dying, String survivor) {
    leaveBehind();
    island.node(survivor).applyMicros = 100_000_000;
    island.scheduler.runFor(5);
    island.commit();
    load(100);
    island.node(dying).host.kill();
    load(20);

    assertThat(load(100).slowestMs()).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void everyQueryPassedToADeadPeerIsTriedAtAnother(String dying) {
    leaveBehind();
    load(100);
    island.node(dying).host.kill();

    Service service = load(300);

    assertThat(service.answered()).isEqualTo(300 * LOOKUPS_PER_MS);
    assertThat(service.slowestMs()).isLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void aQueryIsTriedAtAnotherPeerThoughTheDeadOneAnsweredTheOneBefore(String dying) {
    leaveBehind();
    load(100);
    island.node(dying).passedQueryMicros = 3000;
    CompletableFuture<Long> first = island.node("b").lookUp();
    island.scheduler.runFor(1);
    CompletableFuture<Long> second = island.node("b").lookUp();
    island.scheduler.runFor(3);
    assertThat(first).isCompleted();

    island.node(dying).host.kill();
    island.scheduler.runFor(30);

    assertThat(second).isCompleted();
  }

  @Test
  void roundsOnALongNetworkAskOnePeerOnceARoundTrip() {
    island.leastDelayMicros = 1500;
    load(200);
    long before = island.datagrams;

    Service service = load(900);

    assertThat(island.datagrams - before).isLessThan(2 * 900 / 3 + 100);
    assertThat(service.slowestMs()).isLessThanOrEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"a, 1500", "c, 1500", "a, 6000", "c, 6000"})
  void aDeathOnALongNetworkCostsLittle(String dying, int oneWayMicros) {
    island.leastDelayMicros = oneWayMicros;
    load(500);
    island.node(dying).host.kill();

    Service service = load(1000);

    assertThat(service.slowestMs()).isLessThan(30);
    assertThat(service.answered()).isGreaterThan(970 * LOOKUPS_PER_MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 50})
  void aPassedQueryThatIsLostIsSentAgain(int pauseMs) {
    leaveBehind();
    island.loss = 0.05;
    List<CompletableFuture<Long>> answers = new ArrayList<>();
    for (int i = 0; i < 4000 / pauseMs; i++) {
      answers.add(island.node("b").lookUp());
      island.scheduler.runFor(pauseMs);
    }
    island.scheduler.runFor(300);

    assertThat(answers).allSatisfy(answer -> assertThat(answer).isCompleted());
  }

  @Test
  void aNodeWithNoViewDoesNotRepeatTheMissesThatLookupsOvertake() {
    for (int i = 0; i < 15; i++) {
      island.commit();
    }
    island.scheduler.runFor(100);
    FenceIsland.Node restarted = island.start("b");
    restarted.applyMicros = 100_000_000;
    Floor floor = island.node("a").fence.floorForPeer(1).orElseThrow();
    Fence viewless = restarted.fence;
    viewless.count("tharsis 1", floor);
    island.scheduler.runFor(300);
    assertThat(viewless.passesAll()).isTrue();
    List<PassedQuery> misses = new ArrayList<>();
    for (String peer : List.of("a", "c")) {
      island
          .node(peer)
          .fence
          .answerPassed(
              queries ->
                  queries.forEach(
                      query -> {
                        if (query.bytes().length == 2) {
                          misses.add(query);
                        } else {
                          query.reply().accept(new byte[8]);
                        }
                      }));
    }

    viewless.pass(Collections.nCopies(10, new PassedQuery(new byte[2], _ -> {})));
    load(50);

    assertThat(misses).hasSize(10);
  }

  @Test
  void aLossyPathIsFoundAndAnOutageIsNotTakenForOne() {
    island.cutLinks.add("ab");
    island.scheduler.runFor(15_000);
    island.cutLinks.clear();
    island.scheduler.runFor(25_000);
    assertThat(island.node("a").fence.lossyPeers()).isEmpty();

    island.loss = 0.05;
    island.scheduler.runFor(45_000);
    assertThat(island.node("a").fence.lossyPeers()).hasSize(2);

    island.loss = 0;
    island.scheduler.runFor(45_000);
    assertThat(island.node("a").fence.lossyPeers()).isEmpty();
  }

  @Test
  @KnownBug("outages-pass-for-loss")
  void twoOutagesAreNotTakenForALossyPath() {
    for (int outage = 0; outage < 2; outage++) {
      island.scheduler.runFor(2000);
      island.cutLinks.add("ab");
      island.scheduler.runFor(7000);
      island.cutLinks.clear();
    }
    island.scheduler.runFor(15_000);

    assertThat(island.node("a").fence.lossyPeers()).as("outages-pass-for-loss").isEmpty();
  }

  @Test
  void missesThatAwaitTheirTicketsCrowdOutNoLookup() {
    leaveBehind();
    Fence behind = island.node("b").fence;
    List<byte[]> refused = new ArrayList<>();
    behind.pass(List.of(), Collections.nCopies(2000, new PassedQuery(new byte[8], refused::add)));
    CompletableFuture<Long> lookup = island.node("b").lookUp();
    island.scheduler.runFor(20);

    assertThat(refused).as("the misses' way was full").anyMatch(answer -> answer.length == 0);
    assertThat(lookup).isCompleted();
  }

  @Test
  void passedQueriesShareDatagrams() {
    leaveBehind();
    long before = island.datagrams;

    int answered = load(100).answered();

    assertThat(answered).isEqualTo(100 * LOOKUPS_PER_MS);
    assertThat(island.datagrams - before).isLessThan(answered);
  }

  @Test
  void morePassedQueriesThanADatagramHoldsAreAllAnswered() {
    leaveBehind();
    List<CompletableFuture<Long>> answers =
        Stream.generate(island.node("b")::lookUp).limit(500).toList();

    island.scheduler.runFor(2);

    long shown = island.node("a").fence.latest().position();
    assertThat(answers).allSatisfy(answer -> assertThat(answer).isCompletedWithValue(shown));
  }

  /** Commits every 10 ms for so long, and a waits for each to show. */
  private void update(int millis) {
    for (int ms = 0; ms < millis; ms += 10) {
      var _ = island.node("a").fence.readAtLeast(island.commit());
      island.scheduler.runFor(10);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartedNodeThatOnlyTrailsSteadyUpdatesIsWaitedForOrPassesLookupsOn(boolean aside) {
    island.node("a").fence.excuse(aside ? List.of(new Member("b", "b")) : List.of());
    FenceIsland.Node restarted = island.start("b");
    restarted.fetchesCheckpoints = false;
    island.cutLinks.addAll(List.of("ab", "cb"));
    island.scheduler.runFor(5);
    restarted.applyMicros = 10_000;
    restarted.host.pause();
    update(600);
    restarted.host.resume();
    island.cutLinks.clear();
    update(300);
    assertThat(restarted.fence.mayAnswer()).isFalse();

    update(1000);

    long shown = island.node("a").fence.latest().position();
    assertThat(restarted.fence.latest().position()).isLessThan(shown - 50);
    CompletableFuture<Long> answer = restarted.lookUp();
    island.scheduler.runFor(5);
    assertThat(restarted.fence.mayAnswer()).isTrue();
    assertThat(answer.join() > restarted.fence.latest().position())
        .as("passed on")
        .isEqualTo(aside);
  }

  @Test
  void aRestartedNodeCountsInRoundsAndPassesQueriesOnUntilItHasCaughtUp() {
    FenceIsland.Node restarted = island.start("b");
    restarted.applyMicros = 2_000_000;
    long position = island.commit();
    island.cutLinks.addAll(List.of("ab", "cb"));
    CompletableFuture<?> shown = island.node("a").fence.readAtLeast(position);
    island.node("b").host.pause();
    island.scheduler.runFor(300);
    assertThat(shown).isCompleted();
    for (int i = 0; i < 3; i++) {
      position = island.commit();
    }
    shown = island.node("a").fence.readAtLeast(position);
    island.scheduler.runFor(300);
    assertThat(shown).isCompleted();
    island.cutLinks.clear();
    island.node("b").host.resume();
    island.scheduler.runFor(300);
    island.node("c").host.kill();

    CompletableFuture<Long> elsewhere = island.node("a").lookUp();
    CompletableFuture<Long> passed = restarted.lookUp();
    assertThat(restarted.fence.mayAnswer()).isFalse();
    island.scheduler.runFor(5);
    assertThat(elsewhere).isCompletedWithValue(position);
    island.scheduler.runFor(10);
    assertThat(passed).isCompletedWithValue(position);

    island.scheduler.runFor(13_000);
    assertThat(restarted.fence.mayAnswer()).isTrue();
    assertThat(load(10).answered()).isEqualTo(10 * LOOKUPS_PER_MS);
  }

  @Test
  void aNodeThatStaysBehindFailsItsHealthCheckAloneUntilItIsLevel() {
    Fence b = island.node("b").fence;
    island.scheduler.runFor(1000);
    leaveBehind();
    island.scheduler.runFor(4000);
    assertThat(b.mayAnswer()).as("while reads still wait").isTrue();

    island.scheduler.runFor(1500);
    assertThat(b.mayAnswer()).isFalse();
    assertThat(island.node("a").fence.mayAnswer()).isTrue();
    assertThat(island.node("c").fence.mayAnswer()).isTrue();
    assertThat(load(100).answered()).isGreaterThan(90 * LOOKUPS_PER_MS);

    b.publish(island.log.getLast());
    assertThat(b.mayAnswer()).isTrue();
  }

  @Test
  void aNodeThatTrailsALongDrainByFourSecondsPassesItsHealthCheckThroughout() {
    Fence b = island.node("b").fence;
    island.scheduler.runFor(1000);
    leaveBehind();
    for (int step = 0; step < 300; step++) {
      var _ = island.node("a").fence.readAtLeast(island.commit());
      b.publish(island.log.get(Math.max(0, island.log.size() - 40)));
      island.scheduler.runFor(100);
      assertThat(b.mayAnswer()).isTrue();
    }
  }

  @Test
  void aNodeThatLacksAViewWhichWillNotComeFailsItsHealthCheckAtOnce() {
    Fence b = island.node("b").fence;
    island.scheduler.runFor(1000);
    b.strand();
    island.scheduler.runFor(1);
    assertThat(b.mayAnswer()).isTrue();

    leaveBehind();
    b.strand();
    island.scheduler.runFor(1);
    assertThat(b.mayAnswer()).isFalse();
    island.scheduler.runFor(1000);
    assertThat(b.mayAnswer()).isFalse();
  }
}
