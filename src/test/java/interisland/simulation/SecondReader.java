package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.ticket.Requester;
import interisland.ticket.TicketReader;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Shares an inbox with another reader, and sends back its epoch. Whatever restores come between,
 * each number up to the place from which it may read on must still stand for the answer it had.
 */
final class SecondReader {
  private final Requester requester;
  private final Referee referee;
  private final NavigableMap<Long, String> had = new TreeMap<>();
  private TicketReader.Place place = new TicketReader.Place(0, OptionalLong.empty());

  SecondReader(Requester requester, Referee referee) {
    this.requester = requester;
    this.referee = referee;
  }

  void read(Machine machine) {
    TicketReader counter = machine.gateway().counter();
    TicketReader.Place from = place;
    referee.expect(
        machine,
        counter.inbox(requester, from, 0, () -> true),
        page -> {
          if (from.equals(place)) {
            page.slips().forEach(slip -> had.put(slip.seq(), slip.id()));
            long after = page.slips().isEmpty() ? from.after() : page.slips().getLast().seq();
            place = new TicketReader.Place(after, OptionalLong.of(page.epoch()));
            if (!from.epoch().equals(place.epoch())) {
              compare(machine);
            }
          }
        },
        refusal -> {
          if (refusal.reason() == Refusal.Reason.CONFLICT && from.equals(place)) {
            long after = requireNonNull(refusal.figures().get("after"));
            had.tailMap(after, false).clear();
            long epoch = requireNonNull(refusal.figures().get("epoch"));
            place = new TicketReader.Place(after, OptionalLong.of(epoch));
          }
        });
  }

  private void compare(Machine machine) {
    NavigableMap<Long, String> before = new TreeMap<>(had);
    referee.expect(
        machine,
        machine.gateway().counter().inbox(requester, 0, 0),
        page ->
            page.slips()
                .forEach(
                    slip ->
                        referee.require(
                            before.getOrDefault(slip.seq(), slip.id()).equals(slip.id()),
                            Invariant.P6_TICKET_ANSWERED_ONCE,
                            () -> "a second reader was let past " + slip + " on " + machine)));
  }
}
