package interisland.ticket;

/**
 * What the ticket loop needs of the replicated state, as of the end of one command.
 *
 * @param generation that of the store which they were read from
 * @param spare how many more names may be asked for, before the reserve for quiet hosts
 * @param stored only for the calls that any thread may make
 * @param ids for the ticket loop alone; they are right for the era and the tickets counted here
 */
record Terms(
    long generation,
    Era era,
    TicketIds ids,
    TicketStore stored,
    long issued,
    long open,
    long spare,
    long limitPerAddress) {
  /**
   * Whether a ticket is so far within the limits that a node may issue it with no word from the
   * log. Each voter's unfolded tickets may take an equal part of half the room that is left. The
   * counts are of this node's, with the new one.
   */
  boolean allow(byte[] address, long ofAddress, long ofAll) {
    long parts = 2L * era.voters().size();
    long mostPending = limitPerAddress - ofAddress * parts;
    return ofAll * parts <= spare
        && (open <= mostPending || stored.counts.peekPending(address) <= mostPending);
  }
}
