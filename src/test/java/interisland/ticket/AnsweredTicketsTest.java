package interisland.ticket;

import static interisland.ticket.Island.host;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import interisland.KnownBug;
import interisland.KnownLimit;
import interisland.base.health.Refusal;
import interisland.cluster.state.View;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.replication.partial.HeldNames;
import interisland.replication.partial.wire.PartialCommand;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** What was answered stays answered, and reaches its reader, whatever changes afterwards. */
class AnsweredTicketsTest {
  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");
  private int asked;

  AnsweredTicketsTest() {
    earth.create("earth.", "a.earth. 60 IN A 10.0.0.1", "b.earth. 60 IN A 10.0.0.2");
    mars.create("mars.", "www.mars. 60 IN CNAME a.earth.");
  }

  private void moveAlias(String from, String to) {
    mars.edit("mars.", "-www.mars. 60 IN CNAME " + from, "+www.mars. 60 IN CNAME " + to);
  }

  @Test
  void theNewTargetOfAnAliasIsFetchedThoughNobodyReadsTheTicket() {
    mars.ask("www.mars.");
    world.settle();
    moveAlias("a.earth.", "b.earth.");
    world.settle();
    assertThat(mars.records("www.mars.")).contains("b.earth. 60 IN A 10.0.0.2");
  }

  @Test
  void aTargetIsFetchedThoughTheAliasOnceLeftItJustAsItWasAskedFor() {
    mars.ask("www.mars.");
    world.settle();
    // At one of these times the leader's command is on its way.
    for (int ms = 0; ms < 200; ms++) {
      String target = "t" + ms + ".earth.";
      moveAlias("a.earth.", target);
      world.scheduler.runFor(ms);
      moveAlias(target, "a.earth.");
      world.scheduler.runFor(1000 - ms);
      moveAlias("a.earth.", target);
      world.settle();
      assertThat(mars.lookUp("www.mars.").missesTarget()).as(target).isFalse();
      moveAlias(target, "a.earth.");
    }
  }

  @Test
  void theNamesOfAZoneThatIsNoLongerWholeAreFetchedButDroppedOnesAreNot() {
    world.link(false);
    mars.ask("a.earth.");
    mars.copy(earth, "earth.");
    world.link(true);
    world.settle();
    mars.replica.entry(() -> mars.ledger.remove(Name.of("earth.")));
    world.settle();
    assertThat(mars.records("a.earth.")).hasSize(1);

    mars.replica.await(mars.replica.state.propose(new TicketCommand.Unpin()));
    var held = new HeldNames(mars.replica.state, Name.ROOT, false).read(null).names();
    mars.replica.await(
        mars.replica.state.propose(
            new PartialCommand.Drop(held.stream().map(HeldNames.Held::name).toList())));
    world.settle();
    mars.edit("mars.", "+h.mars. 60 IN A 10.4.0.1");
    world.settle();
    assertThat(mars.records("a.earth.")).isEmpty();
  }

  @Test
  void aNameThatWasTooLargeForAWhileIsNotRefused() {
    String id = mars.ask("a.earth.");
    world.settle();
    resize("+");
    resize("-");

    var slip = mars.replica.await(mars.counter.ticket(id)).slips().getFirst();
    assertThat(slip.homeless()).isFalse();
    assertThat(isRefused(slip)).isFalse();
    mars.replica.await(mars.counter.expectedAt(slip));
    world.settle();
    assertThat(mars.records("a.earth.")).isNotEmpty();
  }

  @Test
  void aNameThatHasGrownTooLargeIsRefusedUntilItShrinks() {
    TicketReader.Slip slip = grown();
    mars.replica.await(mars.counter.expectedAt(slip));
    var inboxCall = mars.counter.awaitName(host(1), slip, 60_000);
    world.settle();
    assertThat(inboxCall).isCompleted();
    for (int read = 0; read < 40; read++) {
      mars.replica.await(mars.counter.expectedAt(slip));
      assertThat(isRefused(slip)).isTrue();
      world.settle();
    }

    resize("-");
    mars.replica.await(mars.counter.expectedAt(slip));
    world.settle();
    assertThat(isRefused(slip)).isFalse();
    assertThat(mars.records("a.earth.")).isNotEmpty();
  }

  @Test
  void aRefusalLapsesThoughTheTicketIsReadThroughABlackout() {
    TicketReader.Slip slip = grown();
    mars.replica.await(mars.counter.expectedAt(slip));
    world.settle();
    assertThat(isRefused(slip)).isTrue();

    world.link(false);
    for (long ms = 0; ms < Refusals.STANDS_MS; ms += 1000) {
      mars.replica.await(mars.counter.expectedAt(slip));
      world.scheduler.runFor(1000);
    }
    assertThat(isRefused(slip)).isFalse();
  }

  @Test
  @KnownBug("refusal-of-a-grown-name-lapses")
  void aTicketThatIsSeldomReadIsRefusedToo() {
    TicketReader.Slip slip = grown();
    mars.replica.await(mars.counter.expectedAt(slip));
    world.scheduler.runFor(60_000);
    assertThat(isRefused(slip)).as("refusal-of-a-grown-name-lapses").isTrue();
  }

  private TicketReader.Slip grown() {
    String id = mars.ask("a.earth.");
    world.settle();
    resize("+");
    return mars.slip(id);
  }

  private void resize(String sign) {
    earth.edit(
        "earth.",
        IntStream.range(0, 2500)
            .mapToObj(i -> sign + "a.earth. 60 IN TXT " + i + "x".repeat(240))
            .toArray(String[]::new));
    world.settle();
    world.settle();
  }

  private boolean isRefused(TicketReader.Slip slip) {
    return mars.counter.isRefused(slip, mars.lookUp("a.earth."));
  }

  @Test
  void aTargetThatCameAndWentIsFetchedAgain() {
    mars.ask("www.mars.");
    world.settle();
    moveAlias("a.earth.", "b.earth.");
    world.settle();

    var held = new HeldNames(mars.replica.state, Name.ROOT, false).read(null).names();
    mars.replica.await(
        mars.replica.state.propose(
            new PartialCommand.Drop(held.stream().map(HeldNames.Held::name).toList())));
    world.settle();
    world.settle();

    assertThat(mars.records("www.mars.")).contains("b.earth. 60 IN A 10.0.0.2");
  }

  @Test
  void anAliasThatLedNowhereIsFollowedOnceItMoves() {
    new Island(world, "luna");
    moveAlias("a.earth.", "nowhere.luna.");
    String id = mars.ask("www.mars.");
    world.settle();
    assertThat(mars.slip(id).homeless()).isTrue();

    moveAlias("nowhere.luna.", "b.earth.");
    world.settle();

    assertThat(mars.records("www.mars.")).contains("b.earth. 60 IN A 10.0.0.2");
  }

  @Test
  void aTargetThatItsOriginLacksIsAskedForOnce() {
    new Island(world, "luna");
    mars.ask("www.mars.");
    world.settle();
    moveAlias("a.earth.", "nowhere.luna.");
    for (int i = 0; i < 5; i++) {
      world.settle();
      mars.edit("mars.", "+h" + i + ".mars. 60 IN A 10.4.0.1");
    }
    assertThat(mars.partials.requestsSent()).isEqualTo(2);
  }

  @Test
  void anAliasThatMovesInABlackoutIsShownAsFarAsItIsHeld() {
    String id = mars.ask("www.mars.");
    world.settle();
    world.link(false);
    moveAlias("a.earth.", "b.earth.");
    world.settle();
    assertThat(mars.slip(id).isAnsweredBy(mars.lookUp("www.mars."))).isTrue();
    assertThat(mars.records("www.mars.")).containsExactly("www.mars. 60 IN CNAME b.earth.");
  }

  @Test
  void aReaderCanWaitForANameThatIsFetchedAgain() {
    String id = mars.ask("a.earth.");
    world.settle();
    TicketReader.Slip slip = mars.slip(id);
    world.link(false);
    mars.replica.entry(mars.partials::restored);
    earth.replica.entry(earth.partials::restored);
    var brief = mars.counter.awaitName(host(1), slip, 1000);
    var patient = mars.counter.awaitName(host(1), slip, 60_000);
    world.settle();
    assertThat(brief).isCompleted();
    assertThat(patient).isNotDone();
    world.link(true);
    world.settle();
    assertThat(patient).isCompleted();
  }

  @Test
  void aGatewayWhoseLogIsFullStillShowsItsPendingTickets() {
    world.link(false);
    String stored = mars.ask("a.earth.");
    world.settle();
    var issuing = mars.desk.issue(host(1), Name.of("b.earth."), Type.A, false);
    mars.replica.diskFull = true;
    String journaled = mars.replica.await(issuing).id();
    assertThat(mars.slip(stored).seq()).isZero();
    assertThat(mars.slip(journaled).question().name()).isEqualTo(Name.of("b.earth."));
    assertThat(mars.tickets.issued()).as("the second is in the journal alone").isOne();
  }

  private void answer(int count) {
    for (int i = 0; i < count; i++) {
      mars.ask("n" + ++asked + ".earth.");
      world.settle();
    }
  }

  private void restore(long epoch) {
    mars.replica.entry(() -> mars.tickets.ticketStore().counts.restored(epoch));
  }

  private List<String> read(long after) {
    return mars.replica.await(mars.counter.inbox(host(1), after, 0)).slips().stream()
        .map(slip -> slip.seq() + " " + slip.question().name())
        .toList();
  }

  private TicketReader.InboxPage read(long after, long epoch) {
    var place = new TicketReader.Place(after, OptionalLong.of(epoch));
    return mars.replica.await(mars.counter.inbox(host(1), place, 0, () -> true));
  }

  private static void assertSentBack(ThrowingCallable reading, long after, long epoch) {
    assertThatThrownBy(reading)
        .isInstanceOfSatisfying(
            Refusal.class,
            refusal -> {
              assertThat(refusal.reason()).isEqualTo(Refusal.Reason.CONFLICT);
              assertThat(refusal.figures()).isEqualTo(Map.of("after", after, "epoch", epoch));
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aReaderThatWasPastTheBackupIsSentBackToItsEnd(int backedUp, @TempDir Path folder) {
    answer(backedUp);
    restore(2);
    assertSentBack(() -> read(3), backedUp, 0);
    asked = 10;
    answer(4);
    mars.replica.restart(folder);
    assertSentBack(() -> read(3), backedUp, 0);
    assertThat(read(backedUp))
        .isEqualTo(
            IntStream.rangeClosed(1, 4)
                .mapToObj(i -> (backedUp + i) + " n1" + i + ".earth.")
                .toList());
    assertThat(read(backedUp + 3)).containsExactly((backedUp + 4) + " n14.earth.");
    assertThat(read(0)).hasSize(backedUp + 4);

    restore(3);
    assertSentBack(() -> read(9), backedUp + 4, 2);
    answer(1);
    assertThat(read(backedUp + 4)).containsExactly((backedUp + 5) + " n15.earth.");
  }

  @Test
  void aReaderThatIsPastTheEndAfterARollbackIsSentToTheStart() {
    answer(4);
    assertThat(read(4)).isEmpty();
    assertSentBack(() -> read(6, 0), 0, 0);
  }

  /** A snapshot of memory brings no new leader. See docs/reference/limits.md. */
  @Test
  @KnownLimit("rollback-overtakes-a-reader")
  void soIsOneThatTheNewAnswersHaveOvertaken(@TempDir Path folder) {
    answer(1);
    Runnable rollBack = mars.replica.copyMemory(folder);
    answer(2);
    assertThat(read(0)).hasSize(3);
    rollBack.run();
    answer(4);
    assertThat(catchThrowable(() -> read(3, 0))).as("rollback-overtakes-a-reader").isNotNull();
  }

  @Test
  void aRollbackThatWasFoundSendsEachReaderBackOnceThoughARestoreFollows(@TempDir Path folder) {
    restore(2);
    answer(4);
    assertThat(read(0, 0).epoch()).isEqualTo(2);
    mars.replica.entry(() -> mars.tickets.ticketStore().counts.wentBack(100, 0));
    mars.replica.restart(folder);

    assertSentBack(() -> read(3), 0, 0);
    assertThat(read(0, 0).epoch()).isEqualTo(100);
    assertSentBack(() -> read(3, 2), 0, 0);
    assertThat(read(3, 100).slips()).hasSize(1);

    restore(50); // the clocks were ahead
    answer(1);
    assertThat(read(4, 100).slips()).hasSize(1);
    assertThat(read(5, read(4, 100).epoch()).slips()).isEmpty();
    assertSentBack(() -> read(3, 2), 0, 0);
  }

  @Test
  void anEmptyInboxIsReadWithoutAWriteAfterARollback() {
    mars.replica.entry(mars.tickets::wentBack);
    mars.replica.diskFull = true;
    assertThat(read(0)).isEmpty();
  }

  @Test
  void aSecondReaderIsKnownByItsEpoch() {
    answer(2);
    restore(2);
    answer(5);
    assertThat(read(2, 0).epoch()).isEqualTo(2);

    assertSentBack(() -> read(4, 0), 2, 0);
    assertThat(read(2, 0).slips()).hasSize(5);
    assertThat(read(4, 2).slips()).hasSize(3);
  }

  @Test
  void aReaderThatSleptThroughTwoRestoresGoesBackToTheFirst() {
    answer(2);
    restore(2);
    answer(3);
    restore(3);
    answer(1);
    assertSentBack(() -> read(4), 2, 0);
    assertThat(read(2)).hasSize(4);

    restore(4);
    assertSentBack(() -> read(4, 0), 2, 0);
    assertSentBack(() -> read(7, 3), 6, 3);
  }

  @Test
  void aReaderFromAHistoryThatTheBackupNeverHadStartsOver() {
    answer(4);
    restore(3);
    assertSentBack(() -> read(3, 2), 0, 0);
    assertThat(read(0, 2).slips()).hasSize(4);
  }

  @Test
  void aReaderFromTheStartSeesNoGapAndOneThatWasFurtherIsToldOfTheRestore() {
    answer(2);
    restore(2);
    answer(1);
    assertThat(read(0)).containsExactly("1 n1.earth.", "2 n2.earth.");
    assertThat(read(2)).containsExactly("3 n3.earth.");
    assertThatThrownBy(() -> read(20)).hasMessageContaining("restored");
  }

  @Test
  void aReaderFromTheStartGetsPastAnswersThatExpiredBeforeARestore() {
    answer(2);
    mars.replica.entry(
        () -> {
          mars.tickets.ticketStore().discardOldestAnswer();
          mars.tickets.ticketStore().discardOldestAnswer();
        });
    restore(2);
    answer(3);
    assertThat(read(0)).containsExactly("3 n3.earth.", "4 n4.earth.", "5 n5.earth.");
  }

  @Test
  void aStoreThatIsBehindTheNewestViewIsNotRead() {
    world.link(false);
    String id = mars.ask("a.earth.");
    View later = new View(mars.replica.state.position() + 100, List.of(), mars.zones.snapshot());
    TicketReader reader =
        new TicketReader(
            mars.tickets,
            new Views() {
              @Override
              public CompletableFuture<View> readAtLeast(long position) {
                return CompletableFuture.completedFuture(later);
              }

              @Override
              public View latest() {
                return later;
              }

              @Override
              public boolean mayAnswer() {
                return true;
              }
            });
    assertThatThrownBy(() -> mars.replica.await(reader.ticket(id)))
        .hasMessageContaining("rebuilding");
    assertThatThrownBy(() -> mars.replica.await(reader.inbox(host(1), 0, 0)))
        .hasMessageContaining("rebuilding");
  }

  @Test
  void aRestoreWithholdsAReplicaThatHasNoNamesLeft() {
    mars.listed.add(Name.of("earth."));
    mars.ask("a.earth.");
    world.settle();
    mars.replica.await(mars.replica.state.propose(new TicketCommand.Unpin()));
    var held = new HeldNames(mars.replica.state, Name.ROOT, false).read(null).names();
    mars.replica.await(
        mars.replica.state.propose(
            new PartialCommand.Drop(held.stream().map(HeldNames.Held::name).toList())));
    world.settle();
    world.link(false);
    assertThat(mars.zone("earth.").size()).isZero();
    mars.replica.entry(mars.partials::restored);
    assertThat(mars.zone("earth.").info().withheld()).isTrue();

    world.link(true);
    mars.ask("b.earth.");
    world.settle();
    assertThat(mars.records("b.earth.")).hasSize(1);
  }

  @Test
  void aSecondReaderWithNoEpochIsSentBackThoughTheFirstHasReadOn(@TempDir Path folder) {
    answer(2);
    restore(2);
    answer(2);
    assertThat(read(2)).hasSize(2);
    answer(3);
    assertThat(read(4)).hasSize(3);
    assertThat(read(7)).isEmpty();
    answer(2);
    mars.replica.restart(folder);

    for (int stale : List.of(3, 6, 8, 9)) {
      assertSentBack(() -> read(stale), 2, 0);
    }
    assertThat(read(2)).hasSize(7);
    assertThat(read(9)).isEmpty();
    assertThat(read(7)).hasSize(2);
    assertSentBack(() -> read(6), 2, 0);
  }

  @Test
  void aLoneReaderWithNoEpochMayGoBackToTheEndOfAnyPage() {
    restore(2);
    assertSentBack(() -> read(20), 0, 0);
    for (int seq = 0; seq < 9; seq += 3) {
      answer(3);
      assertThat(read(seq)).hasSize(3);
    }
    for (int saved : List.of(6, 3, 0)) {
      assertThat(read(9)).isEmpty();
      assertThat(read(saved)).hasSize(9 - saved);
    }
  }

  @Test
  void soMayItToTheEndOfAPageThatWasCutShortOnItsWay() {
    restore(2);
    answer(9);
    assertThat(read(0)).hasSize(9);
    assertThat(read(4)).hasSize(5);
    assertThat(read(9)).isEmpty();

    assertThat(read(4)).hasSize(5);
  }

  @Test
  void aSecondReaderIsSentBackIfOnlyTheFirstSendsItsEpoch() {
    restore(2);
    answer(5);
    assertThat(read(0, 0).slips()).hasSize(5);

    assertSentBack(() -> read(3), 0, 0);
  }

  @Test
  void aLoneReaderWithNoEpochMayRepeatACallAndTakePartOfAPage() {
    restore(2);
    answer(2);
    for (int seq = 0; seq < 5; seq++) {
      assertThat(read(seq)).hasSize(2).isEqualTo(read(seq));
      answer(1);
    }
  }

  @Test
  void twoReadersWithNoEpochGoOnAtTheirOwnPace() {
    restore(2);
    answer(1);
    assertThat(read(0)).hasSize(1);
    assertThat(read(1)).isEmpty();
    assertThat(read(0)).hasSize(1);
    for (int seq = 1; seq < 13; seq++) {
      answer(1);
      assertThat(read(seq)).hasSize(1);
      assertThat(read(seq + 1)).isEmpty();
      if (seq % 3 == 0) {
        assertThat(read(seq - 2)).hasSize(3);
      }
    }
  }

  @Test
  @KnownLimit("second-reader-at-first-readers-place")
  void soItIsIfItsOldPlaceIsWhereTheFirstReaderIsNow() {
    restore(2);
    answer(3);
    assertThat(read(0)).hasSize(3);
    assertThat(read(3)).isEmpty();

    assertThat(catchThrowable(() -> read(3)))
        .as("second-reader-at-first-readers-place")
        .isInstanceOf(Refusal.class);
  }

  @Test
  void aNumberThatIsGivenOutAgainMakesAnotherIdForAnotherHostOrQuestion() {
    assertThat(fourthTicket(1, "a.earth.")).isEqualTo(fourthTicket(1, "a.earth."));
    assertThat(
            List.of(
                fourthTicket(1, "a.earth."),
                fourthTicket(2, "a.earth."),
                fourthTicket(1, "b.earth.")))
        .doesNotHaveDuplicates();
  }

  /** Each call goes on from the same state, as a disk that is put back does. */
  private static String fourthTicket(int host, String absentName) {
    Island.World world = new Island.World();
    new Island(world, "earth").create("earth.");
    Island mars = new Island(world, "mars");
    List<String> first =
        List.of(
            mars.ask(host(1), "a.earth.", true),
            mars.ask(host(2), "a.earth.", true),
            mars.ask(host(1), "b.earth.", true));
    world.settle();
    world.settle();
    String id = mars.ask(host(host), absentName, true);
    assertThat(first).doesNotContain(id);
    return id;
  }
}
