package interisland.ticket;

import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.partial.ask.Arrival;

/**
 * Fills the empty logs and queues of a store whose tickets are already counted, before any log
 * runs. The last of them are written when it is closed.
 */
public final class TicketLoader implements AutoCloseable {
  private final TicketStore stored;
  private final Wakes wakes;

  public TicketLoader(Store store) {
    stored = Tickets.storedIn(store);
    wakes = new Wakes(store);
  }

  /** Takes a ticket in its stored form. Answered ones must come in the order of their answers. */
  public void add(byte[] record) {
    Ticket ticket = Ticket.read(0, record);
    stored.append(ticket, stored.ids.fingerprint(ticket.application()));
  }

  public void wake(Name name, Arrival arrival, long at) {
    wakes.add(new Wakes.Wake(name, arrival, at, 0));
  }

  public void wakeWithin(Name apex) {
    wakes.addSubtree(apex);
  }

  @Override
  public void close() {
    stored.flush();
    wakes.flush();
  }
}
