package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.partial.Partials;
import interisland.replication.partial.ask.Arrival;
import org.xbill.DNS.Type;

/**
 * For each requested name, the first ticket with {@code confirm} that began to wait after the
 * request had left. The reply may be older than that ticket, so it confirms a denial only for those
 * before it. A ticket that is asked for again after its request has left is late too, but only
 * once, or a host that polls would never be answered. The state loop owns it.
 */
record LateTickets(Store store, Partials partials) {
  private static final byte LATE = 1;
  private static final byte WAS_LATE = 2;

  /** Call it as a ticket begins to wait for a name. */
  void waits(Ticket ticket, Name name) {
    Question question = ticket.question();
    if (question.confirm()) {
      partials.confirm(name, question.type());
    }
    if (question.confirm()
        && partials.isRequested(name, question.type())
        && ticket.number() < first(name)) {
      store.put(key(name), new ByteWriter().varint(ticket.number()).toBytes());
    }
  }

  /**
   * Call it as a pending ticket is given out again.
   *
   * @param wakesDue whether a reply may have come that its tickets have yet to hear of
   */
  void repeated(Ticket ticket, boolean wakesDue) {
    Question question = ticket.question();
    if (question.confirm()
        && (wakesDue || partials.isRequested(ticket.awaited(), question.type()))
        && ticket.number() < first(ticket.awaited())
        && store.probe(key(ticket)) == null) {
      store.put(key(ticket), new byte[] {LATE});
    }
  }

  /** Whether this wake is too early for the ticket. A reply uses up a repeat's one delay. */
  boolean passesOver(Ticket ticket, Wakes.Wake wake) {
    if (!ticket.question().confirm()) {
      return false;
    }
    byte[] row = store.probe(key(ticket));
    boolean repeated = row != null && row[0] == LATE;
    if (repeated && (wake.arrival() == Arrival.REPLY || wake.arrival() == Arrival.NO_ZONE)) {
      store.put(key(ticket), new byte[] {WAS_LATE});
    }
    return repeated || ticket.number() > wake.through();
  }

  void answered(Ticket ticket) {
    if (ticket.question().confirm() && store.probe(key(ticket)) != null) {
      store.delete(key(ticket));
    }
  }

  /**
   * The last of so many tickets that this arrival speaks for. The next request will be in time for
   * all.
   */
  long arrived(Name name, Arrival arrival, long issued) {
    long first = first(name);
    if (first > issued) {
      return issued;
    }
    if (endsRequest(name, arrival)) {
      store.delete(key(name));
    }
    return first - 1;
  }

  private boolean endsRequest(Name name, Arrival arrival) {
    return switch (arrival) {
      case REPLY, NO_ZONE -> true;
      case HALF -> false;
      case OTHER, RELAYED ->
          !partials.isRequested(name, Type.A) && !partials.isRequested(name, Type.DS);
    };
  }

  private long first(Name name) {
    byte[] row = store.probe(key(name));
    return row == null ? Long.MAX_VALUE : new ByteReader(row).varint();
  }

  private static byte[] key(Name name) {
    return TicketTable.LATE_TICKETS.key().raw(name.wire()).toBytes();
  }

  private static byte[] key(Ticket ticket) {
    return TicketTable.REPEATED_TICKETS.key().u64(ticket.number()).toBytes();
  }
}
