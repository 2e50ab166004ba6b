package interisland.ticket;

import static interisland.ticket.Island.host;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.Page;
import interisland.base.store.Store;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CountsTest {
  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  @BeforeEach
  void createZone() {
    earth.create("earth.");
    mars.disk.setFreeBytes(AnswerExpiry.WANTED_FREE_BYTES - 1);
  }

  private void passSweeps(int sweeps) {
    for (int i = 0; i < sweeps; i++) {
      world.settle();
      world.skippedMs += Counts.SWEEP_PAUSE_MS + 1;
      world.settle();
    }
  }

  private long rows() {
    return Stream.of(
            TicketTable.ISSUED,
            TicketTable.INBOX_SIZES,
            TicketTable.ANSWERED_TO_SECRETS,
            TicketTable.INBOX_BASES)
        .map(table -> table.key().toBytes())
        .mapToLong(
            key -> Page.read(mars.replica.state.store(), key, Store.after(key), 9999).rows().size())
        .sum();
  }

  private List<Long> seqs(Requester requester, long after) {
    return mars.replica.await(mars.counter.inbox(requester, after, 0)).slips().stream()
        .map(TicketReader.Slip::seq)
        .toList();
  }

  @Test
  void idleRequestersLeaveNothingBehind() {
    for (int i = 0; i < 600; i++) {
      mars.ask(new Requester(host(i / 3).address(), i % 2 == 0 ? null : "s" + i), "a.earth", false);
    }
    passSweeps(1);
    assertThat(rows()).isGreaterThan(600);
    passSweeps(2);
    assertThat(rows()).isZero();
  }

  @Test
  void aRequesterWithAKeptAnswerIsNotForgotten() {
    mars.disk.setFreeBytes(AnswerExpiry.WANTED_FREE_BYTES);
    Requester secret = new Requester(host(2).address(), "secret");
    mars.ask("a.earth");
    mars.ask(secret, "a.earth", false);
    passSweeps(4);
    assertThat(seqs(host(1), 0)).containsExactly(1L);
    assertThat(seqs(secret, 0)).containsExactly(1L);
  }

  @Test
  void aClientThatReturnsSeesNoGapOrRepeatAndANewOneStartsAtOne() {
    IntStream.range(0, 3).forEach(i -> mars.ask("old" + i + ".earth"));
    for (long had = 3; had < 12; had += 4) {
      passSweeps(3);
      assertThat(rows()).isZero();
      for (int i = 0; i < 4; i++) {
        mars.ask("new" + i + "." + had + ".earth");
      }
      Requester fresh = host((int) had);
      mars.ask(fresh, "a.earth", false);
      world.settle();
      assertThat(seqs(host(1), had)).containsExactly(had + 1, had + 2, had + 3, had + 4);
      assertThat(seqs(host(1), had + 3)).containsExactly(had + 4);
      assertThat(seqs(fresh, 9000)).isEmpty();
      assertThat(seqs(fresh, 0)).containsExactly(1L);
    }
  }

  @Test
  void aTicketThatIsFetchedBeforeItsInboxIsReadClaimsNoOldNumber() {
    mars.ask("old.earth");
    passSweeps(3);
    String id = mars.ask("new.earth");
    world.settle();

    assertThat(mars.slip(id).seq()).isEqualTo(TicketReader.Slip.UNNUMBERED);
    assertThat(seqs(host(1), 1)).containsExactly(2L);
    assertThat(mars.slip(id).seq()).isEqualTo(2);
  }

  @Test
  void anAddressThatWaitsKeepsItsCount() {
    world.link(false);
    mars.replica.await(mars.replica.state.propose(new TicketCommand.SetLimit(1)));
    mars.ask("a.earth");
    passSweeps(3);
    assertThatThrownBy(() -> mars.ask("b.earth")).hasMessageContaining("limit of 1");
  }
}
