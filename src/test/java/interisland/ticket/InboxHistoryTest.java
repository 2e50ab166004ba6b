package interisland.ticket;

import static interisland.ticket.Island.host;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Refusal;
import interisland.base.store.Folders;
import interisland.cluster.log.ReplicatedLog;
import interisland.dns.Name;
import interisland.replication.partial.HeldNames;
import interisland.replication.partial.wire.PartialCommand;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an inbox's reader gets across elections, rollbacks, restores and long absences. */
class InboxHistoryTest {
  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");
  private final Reader reader = new Reader();
  @TempDir private Path folder;
  private int asked;
  private int copies;

  /** It follows the manual. */
  private final class Reader {
    final List<Long> sentBackTo = new ArrayList<>();
    long after;
    long expiredThrough;
    OptionalLong epoch = OptionalLong.empty();

    List<String> readOn() {
      List<String> got = new ArrayList<>();
      for (int call = 0; call < 10; call++) {
        try {
          var place = new TicketReader.Place(after, epoch);
          var page = mars.replica.await(mars.counter.inbox(host(1), place, 0, () -> true));
          assertThat(page.epoch()).isLessThan(1L << 53);
          epoch = OptionalLong.of(page.epoch());
          expiredThrough = Math.max(expiredThrough, page.expiredThrough());
          if (page.slips().isEmpty()) {
            return got;
          }
          page.slips().forEach(slip -> got.add(slip.id()));
          after = page.slips().getLast().seq();
        } catch (Refusal refusal) {
          after = requireNonNull(refusal.figures().get("after"));
          epoch = OptionalLong.of(requireNonNull(refusal.figures().get("epoch")));
          sentBackTo.add(after);
        }
      }
      throw new AssertionError("the reader never ends: " + sentBackTo);
    }
  }

  InboxHistoryTest() {
    earth.create("earth.", "a.earth. 60 IN A 10.0.0.1");
    mars.create("mars.");
    elect();
  }

  private List<String> answer(int count) {
    return answer(host(1), count);
  }

  /** The names are the island's own, so their tickets are answered with no link. */
  private List<String> answer(Requester requester, int count) {
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      ids.add(mars.ask(requester, "n" + ++asked + ".mars.", false));
    }
    world.settle();
    return ids;
  }

  private void elect() {
    mars.replica.entry(mars.replica.state::interrupted);
  }

  private Runnable copyDisk() {
    Runnable back = mars.replica.copyMemory(Folders.create(folder.resolve("copy" + ++copies)));
    return () -> {
      back.run();
      elect();
    };
  }

  private Runnable backUp() {
    mars.replica.await(mars.tickets.drainJournals());
    Runnable back = copyDisk();
    long epoch = 1L + copies;
    return () -> {
      back.run();
      mars.replica.entry(() -> mars.tickets.ticketStore().counts.restored(epoch));
    };
  }

  private void passDays(int days) {
    world.skippedMs += days * 86_400_000L;
    world.settle();
    world.settle();
  }

  @Test
  void electionsSendNoReaderBackHoweverManyItSleepsThrough() {
    answer(2);
    reader.readOn();
    List<String> later = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      elect();
      later.addAll(answer(1));
    }
    elect();
    mars.replica.restart(folder);
    mars.replica.diskFull = true;

    assertThat(reader.readOn()).isEqualTo(later);
    assertThat(reader.sentBackTo).isEmpty();
  }

  @Test
  void aReaderThatNewAnswersHaveOvertakenGoesBackToTheCopysEnd() {
    answer(2);
    Runnable rollBack = copyDisk();
    answer(3);
    reader.readOn();
    rollBack.run();
    List<String> later = answer(5);

    assertThat(reader.readOn()).isEqualTo(later);
    assertThat(reader.sentBackTo).containsExactly(2L);
  }

  @Test
  void eachReturnToOneCopySendsItBack() {
    answer(2);
    Runnable rollBack = copyDisk();
    for (int count = 1; count < 5; count++) {
      rollBack.run();
      List<String> later = answer(count);
      assertThat(reader.readOn()).endsWith(later.toArray(String[]::new));
    }
    assertThat(reader.sentBackTo).hasSize(3);
  }

  @Test
  void aReaderThatLostNothingIsLeftAlone() {
    answer(2);
    reader.readOn();
    Runnable rollBack = copyDisk();
    elect();
    answer(host(2), 3);
    reader.readOn();
    rollBack.run();
    List<String> later = answer(1);

    assertThat(reader.readOn()).isEqualTo(later);
    assertThat(reader.sentBackTo).isEmpty();
  }

  @Test
  void aRestoreSendsItToTheBackupsEndThoughLeadersHaveChangedSince() {
    answer(2);
    Runnable restore = backUp();
    for (int i = 0; i < 3; i++) {
      elect();
      answer(1);
    }
    reader.readOn();
    restore.run();
    List<String> later = answer(6);

    assertThat(reader.readOn()).isEqualTo(later);
    assertThat(reader.sentBackTo).containsExactly(2L);
  }

  @Test
  void aRestoreDoesNotHideARollbackThatNobodySaw() {
    answer(1);
    Runnable rollBack = copyDisk();
    answer(2);
    reader.readOn();
    rollBack.run();
    List<String> later = answer(4);
    backUp().run();

    assertThat(reader.readOn()).isEqualTo(later);
  }

  @Test
  void norDoesTheRestoreOfABackupFromTheOtherBranch() {
    answer(1);
    Runnable rollBack = copyDisk();
    List<String> inBackup = answer(3);
    Runnable restore = backUp();
    rollBack.run();
    answer(5);
    elect();
    answer(1);
    reader.readOn();
    restore.run();

    assertThat(reader.readOn()).containsAll(inBackup);
  }

  @Test
  void anEpochFromBeforeTheUpgradeHoldsForItsOwnAnswers() {
    Island old = new Island(new Island.World(), "mars");
    old.create("mars.");
    old.ask("a.mars.");
    old.replica.entry(old.replica.state::interrupted);
    String later = old.ask("b.mars.");

    var had = new TicketReader.Place(1, OptionalLong.of(0));
    assertThat(old.replica.await(old.counter.inbox(host(1), had, 0, () -> true)).slips())
        .extracting(TicketReader.Slip::id)
        .containsExactly(later);
    var lost = new TicketReader.Place(2, OptionalLong.of(0));
    assertThatThrownBy(() -> old.replica.await(old.counter.inbox(host(1), lost, 0, () -> true)))
        .hasMessageContaining("after=1");
  }

  @Test
  void aReaderWithNoEpochIsSentBackAfterARollbackThoughTheFirstAnswerIsGone() {
    mars.disk.setFreeBytes(AnswerExpiry.WANTED_FREE_BYTES - 1);
    answer(1);
    passDays(31);
    answer(5);
    mars.replica.entry(mars.tickets::wentBack);
    reader.epoch = OptionalLong.of(0);
    assertThat(reader.readOn()).hasSize(5);

    assertThatThrownBy(() -> mars.replica.await(mars.counter.inbox(host(1), 3, 0)))
        .hasMessageContaining("after=0");
  }

  @Test
  void anAnswerWaitsForYearsIfThereIsRoom() {
    List<String> ids = answer(2);
    passDays(400);
    passDays(400);
    passDays(400);

    assertThat(mars.isAnswered(ids.getFirst())).isTrue();
    assertThat(reader.readOn()).isEqualTo(ids);
    assertThat(reader.expiredThrough).isZero();
  }

  @Test
  void pastTheLimitTheOldestGoButNoneOfTheLastThirtyDays() {
    mars.disk.setFreeBytes(AnswerExpiry.WANTED_FREE_BYTES);
    mars.tickets.expiry.fewAnswers = 3;
    mars.tickets.expiry.freeBytesAnAnswer = AnswerExpiry.WANTED_FREE_BYTES;
    List<String> old = answer(5);
    passDays(29);
    assertThat(new Reader().readOn()).isEqualTo(old);

    passDays(2);
    assertThat(reader.readOn()).isEqualTo(old.subList(2, 5));
    assertThat(reader.expiredThrough).isEqualTo(2);

    List<String> young = answer(4);
    passDays(1);
    assertThat(new Reader().readOn()).isEqualTo(young);
  }

  @Test
  void butAllStayOnALargeDisk() {
    mars.tickets.expiry.fewAnswers = 3;
    List<String> old = answer(5);
    passDays(31);

    assertThat(reader.readOn()).isEqualTo(old);
  }

  @Test
  void aReaderWithNoEpochIsSentBackLongAfterARestore() {
    answer(2);
    Runnable restore = backUp();
    answer(2);
    restore.run();
    answer(3);
    assertThat(new Reader().readOn()).hasSize(5);
    passDays(400);

    assertThatThrownBy(() -> mars.replica.await(mars.counter.inbox(host(1), 4, 0)))
        .hasMessageContaining("after=2");
  }

  @Test
  void aFollowerThatIsShortOfRoomHasThemDropped() {
    answer(2);
    passDays(31);
    mars.replica.role = ReplicatedLog.Role.FOLLOWER;
    mars.disk.setFreeBytes(AnswerExpiry.WANTED_FREE_BYTES - 1);
    passDays(0);

    assertThat(reader.readOn()).isEmpty();
    assertThat(reader.expiredThrough).isEqualTo(2);
  }

  @Test
  void aReaderOfAForgottenInboxGoesOnFromItsPlace() {
    mars.disk.setFreeBytes(AnswerExpiry.WANTED_FREE_BYTES - 1);
    answer(3);
    reader.readOn();
    for (int i = 0; i < 4; i++) {
      passDays(181);
      elect();
    }
    assertThat(mars.tickets.ticketStore().counts.inboxSize(host(1).inbox())).isZero();
    List<String> later = answer(5);

    assertThat(reader.readOn()).isEqualTo(later);
    assertThat(reader.after).isEqualTo(8);
    assertThat(reader.sentBackTo).isEmpty();
  }

  @Test
  void anOldAnswerFetchesItsNameOnlyWhenItIsRead() {
    String id = mars.ask("a.earth.");
    world.settle();
    passDays(31);
    var held = new HeldNames(mars.replica.state, Name.ROOT, false).read(null).names();
    mars.replica.await(
        mars.replica.state.propose(
            new PartialCommand.Drop(held.stream().map(HeldNames.Held::name).toList())));
    passDays(0);
    mars.edit("mars.", "+h.mars. 60 IN A 10.4.0.1");
    passDays(0);
    assertThat(mars.records("a.earth.")).isEmpty();

    mars.replica.await(mars.counter.expectedAt(mars.slip(id)));
    world.settle();
    assertThat(mars.records("a.earth.")).hasSize(1);
  }
}
