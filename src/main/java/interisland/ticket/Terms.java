package interisland.ticket;

/**
 * What the ticket loop needs of the replicated state, as of the end of one command.
 *
 * @param generation that of the store which they were read from
 * @param names held or awaited on demand
 * @param counts for {@link Counts#peekPending} alone
 * @param ids for the ticket loop alone; they are right for the era and the tickets counted here
 */
record Terms(
    long generation,
    Era era,
    TicketIds ids,
    Counts counts,
    FlatTickets flat,
    long issued,
    long open,
    long names,
    long limitPerAddress,
    long nameLimit) {
  /**
   * Whether a ticket is so far within the limits that a node may issue it with no word from the
   * log. Each voter's unfolded tickets may take an equal part of half the room that is left. The
   * counts are of this node's, with the new one.
   */
  boolean allow(byte[] address, long ofAddress, long ofAll) {
    long parts = 2L * era.voters().size();
    long mostPending = limitPerAddress - ofAddress * parts;
    return ofAll * parts <= nameLimit - nameLimit / Tickets.RESERVE_DIVISOR - names
        && (open <= mostPending || counts.peekPending(address) <= mostPending);
  }
}
