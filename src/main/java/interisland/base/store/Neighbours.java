package interisland.base.store;

/**
 * The places of the records in the pages of an {@link IndexedLog} that were lately read, by their
 * first hashes. Records are often sought in about the order in which they were added, so these are
 * the next to be sought. It may forget any. The log's lock guards it.
 */
final class Neighbours {
  static final long UNKNOWN = -1;

  private static final int SLOT_BITS = 16;

  /** A slot's number is the top of a hash, which leaves a slot this many bits for a place. */
  private static final long PLACE_MASK = (1L << (IndexRun.PLACE_BITS + SLOT_BITS)) - 1;

  /**
   * For each slot, the other bits of a hash that the index keeps, and its record's place plus one.
   */
  private long[] slots = {};

  void clear() {
    slots = new long[0];
  }

  void note(long hash, long place) {
    if (slots.length == 0) {
      slots = new long[1 << SLOT_BITS];
    }
    if (place < PLACE_MASK) {
      slots[slot(hash)] = (hash << SLOT_BITS & ~PLACE_MASK) | (place + 1);
    }
  }

  /** The place of a record that has or had this hash, or {@link #UNKNOWN}. */
  long find(long hash) {
    long word = slots.length == 0 ? 0 : slots[slot(hash)];
    return ((word ^ hash << SLOT_BITS) & ~PLACE_MASK) == 0 ? (word & PLACE_MASK) - 1 : UNKNOWN;
  }

  private static int slot(long hash) {
    return (int) (hash >>> (Long.SIZE - SLOT_BITS));
  }
}
