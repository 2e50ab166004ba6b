package interisland.ticket;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.Partials;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.util.List;

/**
 * A leader's slow walk over the pending tickets, for those that no arrival will wake: their suffix
 * may have gone to another island, or an alias may have been changed. The state loop owns it.
 */
final class Audit {
  private static final int TICKETS_AT_ONCE = 50;

  /** A step costs a read at random for each ticket's request. */
  private static final long PAUSE_NANOS = 450_000_000;

  private final StateContext replica;
  private final Partials partials;

  private long next;
  private long steppedAt;

  Audit(StateContext replica, Partials partials) {
    this.replica = replica;
    this.partials = partials;
    steppedAt = replica.loop().nanos();
  }

  /** Looks at some more tickets, and returns the awaited names of those that are stuck. */
  List<Name> step(TicketStore ticketStore) {
    if (ticketStore.open() == 0) {

      return List.of();
    }
    long now = replica.loop().nanos();
    if (now - steppedAt < PAUSE_NANOS) {
      return List.of();
    }
    steppedAt = now;
    List<Ticket> tickets = ticketStore.waiting(next, Long.MAX_VALUE, TICKETS_AT_ONCE);
    next = tickets.size() < TICKETS_AT_ONCE ? 0 : tickets.getLast().place() + 1;
    return tickets.stream().filter(this::isStuck).map(Ticket::awaited).distinct().toList();
  }

  private boolean isStuck(Ticket ticket) {
    Question question = ticket.question();
    Zones zones = replica.zones().snapshot();
    Answer answer = Lookup.answer(zones, question.name(), question.type(), replica.clock().now());
    return !question.isMissedBy(answer, replica.island())
        || !answer.last().equals(ticket.awaited())
        || !partials.isComing(ticket.awaited(), question.type());
  }
}
