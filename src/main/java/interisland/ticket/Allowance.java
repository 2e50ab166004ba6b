package interisland.ticket;

import interisland.store.Store;

/**
 * Whether a ticket is so far within the limits that a node may issue it with no word from the log.
 * Each voter's unfolded tickets may take an equal part of half the room that is left, so near a
 * limit the log decides. It serves for one batch, on the ticket loop.
 */
final class Allowance {
  private final Terms terms;
  private final Store store;
  private final long parts;

  Allowance(Terms terms, Store store) {
    this.terms = terms;
    this.store = store;
    parts = 2L * terms.era().voters().size();
  }

  /** The counts are of this node's tickets that are not yet in the log, with the new one. */
  boolean covers(byte[] address, long ofAddress, long ofAll) {
    long roomForNames =
        terms.nameLimit() - terms.nameLimit() / Tickets.RESERVE_DIVISOR - terms.names();
    long mostPending = terms.limitPerAddress() - ofAddress * parts;
    return ofAll * parts <= roomForNames
        && (terms.open() <= mostPending || Counts.pending(store, address) <= mostPending);
  }
}
