package interisland.ticket;

import static interisland.ticket.Island.host;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.zone.Claim;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

class TicketsTest {
  private static final String WWW = "www.earth. 60 IN A 192.0.2.1";

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  @BeforeEach
  void createZone() {
    earth.create("earth.", WWW);
  }

  @Test
  void tenThousandAskersMakeOneRequestAndAreEachAnsweredOnce(@TempDir Path folder) {
    world.link(false);
    var futures =
        IntStream.range(0, 10_000)
            .mapToObj(i -> mars.desk.issue(host(i), Name.of("www.earth"), Type.A, false))
            .toList();
    List<String> ids = futures.stream().map(future -> mars.replica.await(future).id()).toList();
    mars.replica.restart(folder);
    assertThat(Set.copyOf(ids)).hasSize(10_000);
    assertThat(mars.tickets.open()).isEqualTo(10_000);
    assertThat(mars.ask(host(7), "WWW.earth", false)).isEqualTo(ids.get(7));
    assertThat(mars.partials.requestsSent()).isZero();

    world.link(true);
    world.settle();

    assertThat(mars.partials.requestsSent()).isOne();
    assertThat(mars.followed).containsExactly("earth");
    assertThat(mars.tickets.open()).isZero();
    assertThat(mars.records("www.earth")).containsExactly(WWW);
    for (int i = 0; i < ids.size(); i++) {
      assertThat(mars.inbox(host(i))).extracting(TicketReader.Slip::id).containsExactly(ids.get(i));
    }
  }

  @Test
  void aTicketFetchedOnceItsNameIsHeldDoesNotWaitItsTurn() {
    world.link(false);
    var futures =
        IntStream.range(0, 10_000)
            .mapToObj(i -> mars.desk.issue(host(i), Name.of("www.earth"), Type.A, false))
            .toList();
    String last = mars.replica.await(futures.getLast()).id();
    world.link(true);
    world.scheduler.runUntil(() -> !mars.records("www.earth").isEmpty(), 5000);

    assertThat(mars.isAnswered(last)).isTrue();
    assertThat(mars.tickets.open()).as("others are still waiting").isPositive();
    world.settle();
    assertThat(mars.tickets.open()).isZero();
    assertThat(mars.inbox(host(9999))).extracting(TicketReader.Slip::id).containsExactly(last);
  }

  @Test
  void answeringStopsWhileAMajorityHasNotAppliedTheEarlierAnswers() {
    world.link(false);
    var futures =
        IntStream.range(0, 10_000)
            .mapToObj(i -> mars.desk.issue(host(i), Name.of("www.earth"), Type.A, false))
            .toList();
    mars.replica.await(futures.getLast());
    mars.replica.appliedByMajority = mars.replica.state.position();
    world.link(true);
    world.settle();
    assertThat(mars.tickets.open()).isBetween(1L, 9_999L);

    mars.replica.appliedByMajority = Long.MAX_VALUE;
    world.settle();
    assertThat(mars.tickets.open()).isZero();
  }

  @Test
  void manyNamesShareAMessageAndAnInboxHasNoGaps() {
    world.link(false);
    IntStream.range(0, 900).forEach(i -> mars.ask("n" + i + ".earth"));
    world.link(true);
    world.settle();
    assertThat(world.messages(Transport.Channel.REQUEST)).isOne();
    assertThat(mars.partials.requestsSent()).isEqualTo(900);
    assertThat(mars.inbox(host(1)).stream().map(TicketReader.Slip::seq))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 900).boxed().toList());
  }

  @Test
  void aSteadyFlowOfMissesSharesMessages() {
    IntStream.range(0, 500).forEach(i -> mars.ask("n" + i + ".earth"));
    world.settle();
    assertThat(mars.tickets.open()).isZero();
    assertThat(world.messages(Transport.Channel.REQUEST)).isLessThan(10);
  }

  @Test
  void aLongInboxIsReadInPagesWithoutGaps() {
    IntStream.range(0, 2500).forEach(i -> mars.ask("n" + i + ".earth"));
    world.settle();
    assertThat(LongStream.of(0, 1000, 1500, 2000, 2500, 9000).boxed())
        .allSatisfy(
            after ->
                assertThat(mars.replica.await(mars.counter.inbox(host(1), after, 0)).slips())
                    .map(TicketReader.Slip::seq)
                    .isEqualTo(
                        LongStream.rangeClosed(
                                after + 1, Math.min(2500, after + TicketReader.MAX_PAGE))
                            .boxed()
                            .toList()));
  }

  @Test
  void aMissThatRacedWithItsReplyMakesNoSecondTicket() {
    String id = mars.ask("www.earth");
    world.settle();
    assertThat(mars.ask("www.earth")).isEqualTo(id);
    assertThat(mars.inbox(host(1))).hasSize(1);
    assertThat(mars.isAnswered(mars.ask(host(2), "www.earth", false))).isTrue();
  }

  @Test
  void aHostThatAsksMuchDelaysNoOther() {
    world.link(false);
    var many =
        IntStream.range(0, 10_000)
            .mapToObj(i -> mars.desk.issue(host(1), Name.of("n" + i + ".earth"), Type.A, false))
            .toList();
    mars.ask(host(2), "www.earth", false);
    assertThat(mars.tickets.issued()).isLessThan(1000);
    assertThat(many.stream().map(future -> mars.replica.await(future).id()).distinct())
        .hasSize(10_000);
  }

  @Test
  void roundsAreLargerOnlyBehindManyAddresses() {
    world.link(false);
    mars.ask("first.earth");
    world.settle();
    assertThat(largestRound(2)).isEqualTo(128);
    world.settle();
    assertThat(largestRound(100)).isEqualTo(512);
  }

  private int largestRound(int hosts) {
    mars.replica.stalled = true;
    IntStream.range(0, 2000)
        .mapToObj(
            i ->
                mars.desk.issue(
                    host(i % hosts), Name.of(i + "-" + hosts + ".earth"), Type.A, false))
        .toList()
        .forEach(mars.replica::await);
    return mars.replica.await(mars.tickets.journaled()).stream()
        .mapToInt(JournalBatch::count)
        .max()
        .orElseThrow();
  }

  @Test
  void aRepeatedQuestionNeedsNoLogUntilItsTicketIsAnswered() {
    new Island(world, "luna");
    world.link(false);
    String id = mars.ask("dome.luna");
    mars.ask("dome.luna");
    mars.replica.stalled = true;
    assertThat(mars.ask("dome.luna")).isEqualTo(id);

    mars.replica.stalled = false;
    assertThat(mars.ask(host(2), "dome.luna", false)).isNotEqualTo(id);
    assertThat(mars.ask(host(1), "dome.luna", true)).isNotEqualTo(id);
    world.link(true);
    world.settle();
    assertThat(mars.slip(id).homeless()).isTrue();
    assertThat(mars.ask("dome.luna")).isNotEqualTo(id);
  }

  @Test
  void retriesOfAMissThatWaitsTakeNoRoomInTheQueue() {
    world.link(false);
    var retries =
        IntStream.range(0, 2 * BatchingIssuer.MAX_QUEUED)
            .mapToObj(i -> mars.desk.issue(host(i % 2), Name.of("www.earth"), Type.A, false))
            .toList();
    assertThat(retries.stream().map(retry -> mars.replica.await(retry).id()).distinct()).hasSize(2);
  }

  @Test
  void aSmallLimitOnNamesHasAReserveToo() {
    mars.replica.await(mars.replica.state.propose(new TicketCommand.SetNameLimit(10)));
    IntStream.range(0, 9).forEach(i -> mars.ask("junk" + i + ".earth"));
    assertThatThrownBy(() -> mars.ask("more.earth")).hasMessageContaining("other addresses");
    assertThat(mars.ask(host(2), "more.earth", false)).isNotEmpty();
  }

  @Test
  void aRepeatsExpectedTimeFollowsTheClock() {
    world.link(false);
    mars.ask("www.earth");
    mars.ask("www.earth");
    world.skippedMs = Repeats.KEEP_MS;
    long now = world.clock.now();
    var ticket = mars.replica.await(mars.desk.issue(host(1), Name.of("www.earth"), Type.A, false));
    assertThat(ticket.expectedAt().at().orElseThrow()).isGreaterThanOrEqualTo(now);
  }

  @Test
  void anAliasStaysPendingUntilItsWholeChainIsHeld() {
    Island luna = new Island(world, "luna");
    luna.create("luna.", "dome.luna. 60 IN A 192.0.2.9");
    earth.edit("earth.", "+a.earth. 60 IN CNAME b.earth.", "+b.earth. 60 IN CNAME dome.luna.");
    world.network.open = (from, to) -> !to.equals("luna");
    String id = mars.ask("a.earth");
    world.settle();
    assertThat(mars.isAnswered(id)).isFalse();
    assertThat(mars.ask("a.earth")).isEqualTo(id);
    assertThat(mars.partials.requestsSent()).as("b.earth came unasked").isOne();

    world.link(true);
    world.settle();
    assertThat(mars.isAnswered(id)).isTrue();
    assertThat(mars.records("a.earth")).hasSize(3);
  }

  @Test
  void aNameUnderNoZoneOfItsOriginIsAnswered() {
    new Island(world, "luna");
    String id = mars.ask("dome.luna");
    world.settle();
    assertThat(mars.slip(id).homeless()).isTrue();
    assertThat(mars.tickets.open()).isZero();
  }

  @Test
  void aWholeCopyAnswersTickets() {
    world.link(false);
    String id = mars.ask("www.earth");
    mars.copy(earth, "earth.");
    world.settle();
    assertThat(mars.isAnswered(id)).isTrue();
  }

  @Test
  void aConfirmationWaitsUntilTheWholeReplicaReachesItsSerial() {
    mars.copy(earth, "earth.");
    earth.edit("earth.", "+new.earth. 60 IN A 192.0.2.2");
    String id = mars.ask(host(1), "new.earth", true);
    world.settle();
    assertThat(mars.isAnswered(id)).isFalse();

    mars.edit("earth.", "+new.earth. 60 IN A 192.0.2.2");
    world.settle();
    assertThat(mars.isAnswered(id)).isTrue();
    assertThat(mars.partials.requestsSent()).isOne();
  }

  @Test
  void aConfirmationInAZoneThatHasMovedHoldsUpNoOther() {
    earth.create("moving.earth.");
    for (String apex : List.of("moving.earth.", "earth.")) {
      mars.copy(earth, apex);
      earth.edit(apex, "+new." + apex + " 60 IN A 192.0.2.2");
    }
    String moved = mars.ask(host(1), "none.moving.earth", true);
    world.settle();
    String other = mars.ask(host(1), "none.earth", true);
    world.settle();

    Island luna = new Island(world, "luna");
    List<Claim> claims =
        List.of(
            new Claim(Name.of("earth"), "earth", false),
            new Claim(Name.of("moving.earth"), "luna", false));
    mars.replica.entry(() -> mars.zones.setClaims(claims));
    luna.create("moving.earth.");
    world.link(false);
    mars.copy(luna, "moving.earth.");
    mars.edit("earth.", "+new.earth. 60 IN A 192.0.2.2");
    world.settle();

    assertThat(mars.isAnswered(other)).isTrue();
    assertThat(mars.isAnswered(moved)).as("its new origin has not confirmed it").isFalse();
    world.link(true);
    world.settle();
    assertThat(mars.isAnswered(moved)).isTrue();
  }

  @Test
  void eachConfirmationOfAnAbsentNameAsksTheOrigin() {
    String first = mars.ask(host(1), "none.earth", true);
    world.settle();
    String second = mars.ask(host(1), "none.earth", true);
    assertThat(mars.isAnswered(second)).isFalse();
    world.settle();
    assertThat(mars.inbox(host(1)))
        .extracting(TicketReader.Slip::id)
        .containsExactly(first, second);
    assertThat(mars.partials.requestsSent()).isEqualTo(2);
  }

  @Test
  void aTicketWhoseSuffixIsWithdrawnIsStillAnswered() {
    world.link(false);
    String id = mars.ask("www.earth");
    mars.replica.entry(() -> mars.zones.setClaims(List.of()));
    world.settle();
    assertThat(mars.isAnswered(id)).isTrue();
  }

  @Test
  void limitsRefuseNewTicketsAndKeepOldOnes() {
    world.link(false);
    mars.replica.await(mars.replica.state.propose(new TicketCommand.SetLimit(1)));
    String id = mars.ask("a.earth");
    assertThatThrownBy(() -> mars.ask(new Requester(host(1).address(), "x"), "b.earth", false))
        .hasMessageContaining("limit of 1");
    mars.replica.diskNearlyFull = true;
    assertThatThrownBy(() -> mars.ask(host(2), "b.earth", false)).hasMessageContaining("disk");
    assertThat(mars.ask("a.earth")).isEqualTo(id);

    mars.replica.diskNearlyFull = false;
    world.link(true);
    world.settle();
    assertThat(mars.ask("b.earth")).isNotEqualTo(id);
  }

  @Test
  void aMissIsToldOfFullDisksThatHaveStoppedTheLog() {
    mars.replica.diskNearlyFull = true;
    mars.replica.stalled = true;
    assertThatThrownBy(() -> mars.ask("a.earth")).hasMessageContaining("disk");
  }

  @Test
  void soItIsIfTheLogFailsAtOnceForWantOfAMajority() {
    mars.replica.diskNearlyFull = true;
    mars.replica.noMajority = true;
    assertThatThrownBy(() -> mars.ask("a.earth")).hasMessageContaining("disk");
  }

  @Test
  void junkNamesMeetALimitWhetherAwaitedOrHeld() {
    world.link(false);
    mars.replica.await(mars.replica.state.propose(new TicketCommand.SetNameLimit(2)));
    mars.ask("junk1.earth");
    mars.ask("junk2.earth");
    assertThatThrownBy(() -> mars.ask("junk3.earth")).hasMessageContaining("limit of 2 names");
    assertThat(mars.ask(host(2), "junk1.earth", false))
        .as("an awaited name costs no more")
        .isNotEmpty();

    world.link(true);
    world.settle();
    assertThatThrownBy(() -> mars.ask("junk3.earth")).hasMessageContaining("limit of 2 names");
    mars.replica.await(mars.replica.state.propose(new TicketCommand.SetNameLimit(3)));
    assertThat(mars.ask("junk3.earth")).isNotEmpty();
  }

  @Test
  void oneAddressCannotTakeTheLastNamesWhateverSecretsItUses() {
    mars.replica.await(mars.replica.state.propose(new TicketCommand.SetNameLimit(2000)));
    for (int i = 0; i < 1800; i++) {
      mars.ask(new Requester(host(1).address(), "secret " + i), "junk" + i + ".earth", false);
    }
    world.settle();
    assertThat(mars.tickets.open()).isZero();
    assertThatThrownBy(() -> mars.ask("more.earth")).hasMessageContaining("other addresses");

    mars.ask(host(2), "a.earth", false);
    world.settle();
    mars.ask(host(2), "b.earth", false);
    assertThatThrownBy(() -> mars.ask(host(2), "c.earth", false))
        .hasMessageContaining("other addresses");
    assertThat(mars.ask("b.earth")).as("an awaited name costs no more").isNotEmpty();
    assertThat(mars.ask(host(3), "c.earth", false)).isNotEmpty();
  }

  @Test
  void aSecretHasAnInboxOfItsOwn() {
    String id = mars.ask(new Requester(host(1).address(), "10.0.0.2"), "www.earth", false);
    world.settle();
    assertThat(mars.inbox(host(1))).isEmpty();
    assertThat(mars.inbox(host(2))).isEmpty();
    assertThat(mars.inbox(new Requester(host(3).address(), "10.0.0.2")))
        .extracting(TicketReader.Slip::id)
        .containsExactly(id);
  }

  @Test
  void aLongPollEndsWithTheAnswerOrAtItsTime() {
    var silent = mars.counter.inbox(host(2), 0, 5000);
    var answered = mars.counter.inbox(host(1), 0, 5000);
    mars.ask("www.earth");
    world.settle();
    assertThat(answered.resultNow().slips()).hasSize(1);
    assertThat(silent).isNotDone();
    assertThat(mars.replica.await(silent).slips()).isEmpty();
  }

  @Test
  void longPollsThatNobodyWaitsForGiveUpTheirPlaces() {
    AtomicBoolean wanted = new AtomicBoolean(true);
    var kept = mars.counter.inbox(host(1), 0, 300_000);
    for (int i = 1; i < InboxWatchers.MAX_PER_INBOX; i++) {
      var _ =
          mars.counter.inbox(
              host(1), new TicketReader.Place(0, OptionalLong.empty()), 300_000, wanted::get);
    }
    assertThatThrownBy(() -> mars.replica.await(mars.counter.inbox(host(1), 0, 1)))
        .hasMessageContaining("too many calls are waiting");

    wanted.set(false);
    mars.replica.await(mars.counter.inbox(host(2), 0, 2000));
    assertThat(mars.replica.await(mars.counter.inbox(host(1), 0, 1)).slips()).isEmpty();
    assertThat(kept).isNotDone();
  }

  @Test
  void onlyAnsweredTicketsExpire() {
    mars.disk.setFreeBytes(AnswerExpiry.WANTED_FREE_BYTES - 1);
    String answered = mars.ask("www.earth");
    world.settle();
    world.link(false);
    String pending = mars.ask("late.earth");
    world.skippedMs = Tickets.KEEP_ANSWERED_MS - 60_000;
    world.settle();
    assertThat(mars.isAnswered(answered)).isTrue();

    world.skippedMs += 120_000;
    world.link(true);
    world.settle();
    assertThatThrownBy(() -> mars.slip(answered)).hasMessageContaining("no such ticket");
    assertThat(mars.inbox(host(1))).containsExactly(mars.slip(pending));
    assertThat(mars.slip(pending).seq()).isEqualTo(2);
  }

  @Test
  void aQuestionWhoseTicketExpiredGetsAnotherId() {
    mars.disk.setFreeBytes(AnswerExpiry.WANTED_FREE_BYTES - 1);
    new Island(world, "luna");
    String first = mars.ask("dome.luna");
    world.settle();
    String second = mars.ask("dome.luna");
    world.settle();
    assertThat(mars.inbox(host(1)))
        .extracting(TicketReader.Slip::id)
        .containsExactly(first, second);
    assertThat(mars.slip(first).seq()).isOne();

    world.skippedMs = Tickets.KEEP_ANSWERED_MS + 60_000;
    world.settle();
    assertThat(mars.inbox(host(1))).isEmpty();
    assertThat(mars.ask("dome.luna")).isNotIn(first, second);
    assertThatThrownBy(() -> mars.slip(first)).hasMessageContaining("no such ticket");
  }

  @Test
  void aRestoredIslandKeepsOldIdsAndRepeatsNone() {
    Island twin = new Island(new Island.World(), "mars");
    String kept = mars.ask("a.earth");
    assertThat(twin.ask("a.earth")).isEqualTo(kept);
    String lost = mars.ask("b.earth");

    twin.replica.state.found(2, world.clock.now());
    assertThat(twin.ask("c.earth")).isNotEqualTo(lost);
    assertThat(twin.slip(kept).question().name()).isEqualTo(Name.of("a.earth"));
    assertThatThrownBy(() -> twin.slip(lost)).hasMessageContaining("no such ticket");
  }
}
