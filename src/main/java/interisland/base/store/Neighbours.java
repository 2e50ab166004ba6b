package interisland.base.store;

/**
 * The places of the records in the pages of an {@link IndexedLog} that were lately read, by their
 * first hashes. Records are often sought in about the order in which they were added, so these are
 * the next to be sought. It may forget any. The log's lock guards it.
 */
final class Neighbours {
  static final long UNKNOWN = -1;

  private static final int SLOTS = 1 << 14;

  /**
   * For each slot, the bits of a hash that the index keeps, and then its record's place plus one.
   */
  private long[] words = {};

  void note(long hash, long place) {
    if (words.length == 0) {
      words = new long[2 * SLOTS];
    }
    words[at(hash)] = hash >>> IndexRun.PLACE_BITS;
    words[at(hash) + 1] = place + 1;
  }

  /** The place of a record that has or had this hash, or {@link #UNKNOWN}. */
  long find(long hash) {
    return words.length > 0 && words[at(hash)] == hash >>> IndexRun.PLACE_BITS
        ? words[at(hash) + 1] - 1
        : UNKNOWN;
  }

  private static int at(long hash) {
    return 2 * (int) ((hash >>> IndexRun.PLACE_BITS) % SLOTS);
  }
}
