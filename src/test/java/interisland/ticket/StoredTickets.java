package interisland.ticket;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Store;
import java.util.ArrayList;
import java.util.List;

/** Reads the tickets of a store that no log runs on, for tests in other packages. */
public final class StoredTickets {
  /** A ticket, with a seq and a time of 0 while it is pending. */
  public record Kept(long number, String id, long seq, long answeredAt) {}

  private StoredTickets() {}

  /** The pending tickets and then the answered ones. Each must be found by all of its indexes. */
  public static List<Kept> of(Store store) {
    TicketStore stored = Tickets.storedIn(store);
    List<Ticket> all = new ArrayList<>(stored.waiting(0, Long.MAX_VALUE, Integer.MAX_VALUE));
    assertThat(all).hasSize((int) stored.open());
    all.addAll(stored.answered(0, Integer.MAX_VALUE));
    for (Ticket ticket : all) {
      assertThat(requireNonNull(stored.find(stored.ids.id(ticket))).number())
          .isEqualTo(ticket.number());
      List<Ticket> found =
          ticket.answered()
              ? stored.inbox(ticket.application().inbox(), ticket.seq() - 1, ticket.seq(), 1)
              : stored.waitersOf(ticket.awaited(), 0, all.size()).tickets();
      assertThat(found).extracting(Ticket::number).contains(ticket.number());
    }
    return all.stream()
        .map(each -> new Kept(each.number(), stored.ids.id(each), each.seq(), each.answeredAt()))
        .toList();
  }

  /** The name and the arrival of the first wake. */
  public static String firstWake(Store store) {
    Wakes.Wake wake = requireNonNull(new Wakes(store).firstName());
    return wake.name() + " " + wake.arrival();
  }
}
