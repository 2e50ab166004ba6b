package interisland.ticket;

import interisland.partial.Partials;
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
  private final Partials partials;
  private long names = -1;

  Allowance(Terms terms, Store store, Partials partials) {
    this.terms = terms;
    this.store = store;
    parts = 2L * terms.era().voters().size();
    this.partials = partials;
  }

  /** The counts are of this node's tickets that are not yet in the log, with the new one. */
  boolean covers(byte[] address, long ofAddress, long ofAll) {
    names = names < 0 ? partials.names() : names;
    long roomForNames = terms.nameLimit() - terms.nameLimit() / Tickets.RESERVE_DIVISOR - names;
    long mostPending = terms.limitPerAddress() - ofAddress * parts;
    return ofAll * parts <= roomForNames
        && (terms.open() <= mostPending || Counts.pending(store, address) <= mostPending);
  }
}
