package interisland.base.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The index entries of a stretch of an {@link IndexedLog}, written once. They lie in buckets by the
 * top bits of their hashes, oldest first. Each group of eight buckets has a Bloom filter, which
 * stays in memory once it has been written or read. A search needs the log's lock, which keeps the
 * rows from being deleted.
 *
 * <p>An entry is the top 40 bits of a hash, and then its record's place within the stretch. A
 * bucket stores it in six bytes, without the bits that its own number gives.
 */
final class IndexRun {
  /** Eight runs of one tier make one of the next. */
  static final int FAN_BITS = 3;

  static final int FAN = 1 << FAN_BITS;
  static final int PLACE_BITS = 24;
  static final long PLACE_MASK = (1L << PLACE_BITS) - 1;

  /** A filter's bits for each entry, by tier. The last tier has none, which bounds the memory. */
  private static final int[] FILTER_BITS = {20, 16, 10, 0};

  static final int TIERS = FILTER_BITS.length;

  private static final int STORED_BYTES = 6;

  /** A hash that several entries have is in its filter a second time, with these bits flipped. */
  private static final long REPEATED = 0xa5a5a5L << PLACE_BITS;

  final long number;
  final long first;
  final long end;

  private final Store store;
  private final LogKeys keys;
  private final int tier;

  private final int bucketBits;
  private final int placeBits;

  /** The run's Bloom filters, or null in the last tier. */
  private final @Nullable RunFilters filters;

  IndexRun(Store store, LogKeys keys, int segmentBits, int tier, long number) {
    this.store = store;
    this.keys = keys;
    this.tier = tier;
    this.number = number;
    placeBits = segmentBits + tier * FAN_BITS;
    first = number << placeBits;
    end = (number + 1) << placeBits;
    // A bucket is for 128 records, which is 1.5 KiB if each has two hashes.
    bucketBits = Math.max(FAN_BITS, segmentBits - 7) + tier * FAN_BITS;
    filters = FILTER_BITS[tier] == 0 ? null : new RunFilters(groups());
  }

  static boolean matches(long entry, long hash) {
    return (entry ^ hash) >>> PLACE_BITS == 0;
  }

  int groups() {
    return 1 << (bucketBits - FAN_BITS);
  }

  int groupOf(long hash) {
    return bucketOf(hash) >>> FAN_BITS;
  }

  private int bucketOf(long hash) {
    return (int) (hash >>> (Long.SIZE - bucketBits));
  }

  /** The places of the entries with this hash, in order. */
  long[] find(long hash) {
    Longs places = new Longs();
    long sought = pack(hash) >>> placeBits;
    for (ByteBuffer row = readBucket(bucketOf(hash)); row.hasRemaining(); ) {
      long packed = next(row);
      if (packed >>> placeBits == sought) {
        places.add(first + (packed & (end - first - 1)));
      }
    }
    return places.toArray();
  }

  /** Adds a bucket's entries to those of a run that starts so many places earlier. */
  void copyBucket(int bucket, long offset, Longs entries) {
    long top = (long) bucket << (Long.SIZE - bucketBits);
    for (ByteBuffer row = readBucket(bucket); row.hasRemaining(); ) {
      long packed = next(row);
      entries.add(
          top | (packed >>> placeBits) << PLACE_BITS | (offset + (packed & (end - first - 1))));
    }
  }

  private ByteBuffer readBucket(int bucket) {
    byte[] row = store.get(keys.bucket(tier, number, bucket));
    return ByteBuffer.wrap(row == null ? new byte[0] : row);
  }

  private long pack(long entry) {
    return (entry << bucketBits >>> (bucketBits + PLACE_BITS)) << placeBits
        | (entry & (end - first - 1));
  }

  private static long next(ByteBuffer row) {
    return Integer.toUnsignedLong(row.getInt()) << Character.SIZE | row.getChar();
  }

  /** False only if no entry has this hash. */
  boolean mayHave(long hash) {
    int group = groupOf(hash);
    if (filters != null && !filters.has(group)) {
      filters.keep(group, Longs.read(store.get(keys.filter(tier, number, group))));
    }
    return !isKnownToLack(hash);
  }

  /** Whether a filter that is already in memory rules the hash out. It needs no lock. */
  boolean isKnownToLack(long hash) {
    return filters != null && filters.rulesOut(groupOf(hash), hash);
  }

  /** See {@link IndexedLog#prefetch}. */
  long prefetch(long[] hashes) {
    long sum = 0;
    for (int i = 0; filters != null && i < hashes.length; i++) {
      sum += filters.touch(groupOf(hashes[i]), hashes[i]);
    }
    return sum;
  }

  /** False only if no two entries have this hash. */
  boolean mayRepeat(long hash) {
    return mayHave(hash ^ REPEATED);
  }

  /** Writes all the entries of one group, which are given oldest first. */
  void write(int group, Longs entries) {
    long[] filter = RunFilters.blank(entries.size() * FILTER_BITS[tier]);
    int[] sizes = survey(entries, filter);
    ByteBuffer[] buckets = new ByteBuffer[FAN];
    Arrays.setAll(buckets, i -> ByteBuffer.allocate(sizes[i] * STORED_BYTES));
    fill(buckets, entries);
    for (int i = 0; i < FAN; i++) {
      putUnlessEmpty(keys.bucket(tier, number, group * FAN + i), buckets[i].array());
    }
    putUnlessEmpty(keys.filter(tier, number, group), Longs.write(filter));
    if (filters != null) {
      filters.keep(group, filter);
    }
  }

  /** Fills a group's filter, and returns how many of its entries each bucket gets. */
  private int[] survey(Longs entries, long[] filter) {
    int[] sizes = new int[FAN];
    for (int i = 0; i < entries.size(); i++) {
      sizes[bucketOf(entries.get(i)) % FAN]++;
      if (filter.length > 0 && RunFilters.add(filter, entries.get(i))) {
        RunFilters.add(filter, entries.get(i) ^ REPEATED);
      }
    }
    return sizes;
  }

  private void fill(ByteBuffer[] buckets, Longs entries) {
    for (int i = 0; i < entries.size(); i++) {
      long packed = pack(entries.get(i));
      buckets[bucketOf(entries.get(i)) % FAN]
          .putInt((int) (packed >>> Character.SIZE))
          .putChar((char) packed);
    }
  }

  private void putUnlessEmpty(byte[] key, byte[] value) {
    if (value.length > 0) {
      store.put(key, value);
    }
  }

  void delete() {
    store.deletePrefix(keys.run(tier, number).toBytes());
  }
}
