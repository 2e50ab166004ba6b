package interisland.ticket;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;

/** The tables of this package's keyspace. Their order is part of the disk format. */
enum TicketTable {
  /** The founding secret and the limits. */
  SETTINGS,
  /** How many tickets were issued, and how many are pending. */
  TOTALS,
  /** Number, to the {@link Ticket}. */
  TICKETS,
  /**
   * The fingerprint of a requester and a question, to the number of their latest ticket, and then
   * of their first, if that is another with a derived ID.
   */
  LATEST,
  /** The tree key of an awaited name, a zero and a ticket's number, to the rest of it. */
  WAITING,
  /** Address, to how many tickets it was ever given. */
  ISSUED,
  /** Inbox, to its last seq. */
  INBOX_SIZES,
  /** Inbox and seq, to a ticket's number. */
  INBOXES,
  /** A queue of answered tickets, with their times. */
  ANSWERED,
  /** A queue of names whose waiting tickets need a look. */
  NAME_WAKES,
  /** The same for whole subtrees. */
  ZONE_WAKES,
  /** Address, to how many of its tickets went to the inboxes of secrets. */
  ANSWERED_TO_SECRETS,
  /** A count, to a later secret of the IDs and the first ticket that it holds for. */
  RENEWALS,
  /** How far the sweep of idle counts has got. */
  SWEEP,
  /** Inbox, to how its places are numbered; see {@link InboxNumbers}. */
  INBOX_BASES,
  /** The present {@link Era}. */
  ERA,
  /** The epoch that began with the last restore. */
  RESTORED,
  /** The last ticket that was issued before an operator dropped names. */
  UNPINNED,
  /** The number of a command's last ticket, to its {@link FlatTickets}. */
  FLAT;

  @SuppressWarnings("EnumOrdinal") // the order is the format
  ByteWriter key() {
    return Keyspace.TICKET.key(ordinal());
  }
}
