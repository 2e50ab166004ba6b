package interisland.base.store;

/**
 * The sizes of the parts of an {@link IndexedLog}, each as a power of two of records. They are part
 * of the disk format.
 *
 * @param pageBits a page is one row, of at most 64 records
 * @param blockBits a block has one count of its live records, and at most 64 pages
 * @param segmentBits a segment gets one run of the index
 */
record LogShape(int pageBits, int blockBits, int segmentBits) {
  static final LogShape STORED = new LogShape(6, 12, 15);

  int pageSize() {
    return 1 << pageBits;
  }

  long page(long place) {
    return place >>> pageBits;
  }

  /** A record's position in its page. */
  int slot(long place) {
    return (int) place & (pageSize() - 1);
  }

  /** The mask of a page whose records were all removed. */
  long allRemoved() {
    return -1L >>> (Long.SIZE - pageSize());
  }
}
