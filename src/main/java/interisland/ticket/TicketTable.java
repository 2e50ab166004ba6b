package interisland.ticket;

import interisland.base.codec.ByteWriter;
import interisland.base.store.IndexedLog;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;

/** The tables of this package's keyspace. The codes are part of the disk format. */
enum TicketTable {
  /** The founding secret and the limits. */
  SETTINGS(0),
  /** How many tickets were issued, how many are pending, and how many have expired. */
  TOTALS(1),
  /** Address, to how many tickets it was ever given. */
  ISSUED(5),
  /** Inbox, to its last seq. */
  INBOX_SIZES(6),
  /** Address, to how many of its tickets went to the inboxes of secrets. */
  ANSWERED_TO_SECRETS(11),
  /** A count, to a later secret of the IDs and the first ticket that it holds for. */
  RENEWALS(12),
  /** How far the sweep of idle counts has got. */
  SWEEP(13),
  /** Inbox, to how its places are numbered; see {@link InboxNumbers}. */
  INBOX_BASES(14),
  /** The present {@link Era}. */
  ERA(15),
  /** The epoch that began with the last restore or rollback; see {@link InboxNumbers}. */
  RESTORED(16),
  /** The last ticket that was issued before an operator dropped names. */
  UNPINNED(17),
  /** A log of the pending tickets; see {@link TicketStore}. */
  WAITING(18),
  /** A log of the answered tickets, in the order of their answers. */
  ANSWERED(19),
  /** A queue of names whose waiting tickets need a look. */
  NAME_WAKES(20),
  /** A queue of whole subtrees whose waiting tickets need a look. */
  ZONE_WAKES(21),
  /** How far the first of each kind of {@link Wakes} has got. */
  WAKING(22),
  /** For each table of counts, a queue of its {@link RecentCounts}. */
  RECENT_COUNTS(23),
  /** Inbox, to its {@link ReaderPlaces}. */
  READERS(24),
  /** Inbox and the last seq of a page, for its {@link ReaderPlaces}. */
  PAGE_ENDS(25),
  /** Name, to the number of a ticket; see {@link LateTickets}. */
  LATE_TICKETS(26),
  /** By number, the pending tickets that were asked for again; see {@link LateTickets}. */
  REPEATED_TICKETS(27),
  /** An ended epoch or a landmark, to the answers before its end; see {@link InboxEpochs}. */
  EPOCHS(28),
  /** The newest of those. */
  PRESENT_EPOCH(29);

  private final int code;

  TicketTable(int code) {
    this.code = code;
  }

  ByteWriter key() {
    return Keyspace.TICKET.key(code);
  }

  IndexedLog log(Store store) {
    return new IndexedLog(store, key().toBytes());
  }
}
