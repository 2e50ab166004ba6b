package interisland.cluster.message;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryStore;
import interisland.cluster.log.AddressBook;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import interisland.cluster.log.Whereabouts;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SeatsTest {
  @Test
  void aSeatThatWasTakenOverAdmitsOnlyANewFolderEvenAfterARestart() {
    Member self = new Member("a", "a:1");
    Member peer = new Member("b", "b:1");
    Incarnation old = new Incarnation(5, 1, 1);
    LogStore log = new LogStore(new MemoryStore());
    log.remember(peer, old);
    log.remember(peer, new Whereabouts("elsewhere:1", Whereabouts.Seat.REFILLING));
    Supplier<Seats> restarted =
        () -> {
          Seats seats = new Seats(self, new AddressBook(self, List.of(self, peer)));
          seats.recall(log);
          seats.keepIn(log);
          return seats;
        };

    assertThat(restarted.get().claim(peer, "b:1", Incarnation.NONE, false))
        .isEqualTo(Seats.Claim.SUPERSEDED);
    assertThat(restarted.get().claim(peer, "b:1", Incarnation.NONE, true))
        .isEqualTo(Seats.Claim.TAKEN);
    assertThat(restarted.get().claim(peer, "b:1", old, false)).isEqualTo(Seats.Claim.SUPERSEDED);
    Incarnation refilled = Incarnation.first(9, 2);
    assertThat(restarted.get().claim(peer, "b:1", refilled, false)).isEqualTo(Seats.Claim.TAKEN);
    log.remember(peer, refilled);
    assertThat(restarted.get().claim(peer, "b:1", refilled, false)).isEqualTo(Seats.Claim.TAKEN);
  }
}
