package interisland.base.store;

import java.util.Arrays;

/**
 * The index entries of a stretch of an {@link IndexedLog}, written once. They lie in buckets by the
 * top bits of their hashes, oldest first. Each group of eight buckets has a Bloom filter, which
 * stays in memory once it has been read. The log's lock guards it.
 *
 * <p>An entry is the top 40 bits of a hash, and then its record's place within the stretch.
 */
final class IndexRun {
  /** Eight runs of one tier make one of the next. */
  static final int FAN_BITS = 3;

  static final int FAN = 1 << FAN_BITS;
  static final int PLACE_BITS = 24;
  static final long PLACE_MASK = (1L << PLACE_BITS) - 1;

  /** A filter's bits for each entry, by tier. The last tier has none, which bounds the memory. */
  private static final int[] FILTER_BITS = {20, 20, 16, 8, 0};

  static final int TIERS = FILTER_BITS.length;

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
  private static final long MIXER = 0xbf58476d1ce4e5b9L;

  /** A hash that several entries have is in its filter a second time, with these bits flipped. */
  private static final long REPEATED = 0xa5a5a5L << PLACE_BITS;

  final long first;
  final long end;

  private final Store store;
  private final LogKeys keys;
  private final int tier;
  private final long number;
  private final int bucketBits;
  private long[][] filters = new long[0][];

  IndexRun(Store store, LogKeys keys, int segmentBits, int tier, long number) {
    this.store = store;
    this.keys = keys;
    this.tier = tier;
    this.number = number;
    first = number << (segmentBits + tier * FAN_BITS);
    end = (number + 1) << (segmentBits + tier * FAN_BITS);
    // A bucket is for 128 records, which is 2 KiB if each has two hashes.
    bucketBits = Math.max(FAN_BITS, segmentBits - 7) + tier * FAN_BITS;
  }

  static boolean matches(long entry, long hash) {
    return (entry ^ hash) >>> PLACE_BITS == 0;
  }

  int groups() {
    return 1 << (bucketBits - FAN_BITS);
  }

  long[] bucket(int bucket) {
    return Longs.read(store.get(keys.bucket(tier, number, bucket)));
  }

  int bucketOf(long hash) {
    return (int) (hash >>> (Long.SIZE - bucketBits));
  }

  /** False only if no entry has this hash. */
  boolean mayHave(long hash) {
    if (FILTER_BITS[tier] == 0) {
      return true;
    }
    if (filters.length == 0) {
      filters = new long[groups()][];
    }
    int group = bucketOf(hash) / FAN;
    long[] filter = filters[group];
    if (filter == null) {
      filter = Longs.read(store.get(keys.filter(tier, number, group)));
      filters[group] = filter;
    }
    int at = place(hash, filter.length);
    return filter.length > 0
        && ((bits(hash, 0) & ~filter[at]) | (bits(hash, 1) & ~filter[at + 1])) == 0;
  }

  /** False only if no two entries have this hash. */
  boolean mayRepeat(long hash) {
    return mayHave(hash ^ REPEATED);
  }

  /** Writes all the entries of one group, which are given oldest first. */
  void write(int group, Longs entries) {
    long[] filter = new long[2 * Math.ceilDiv(entries.size() * FILTER_BITS[tier], 2 * Long.SIZE)];
    Longs[] buckets = new Longs[FAN];
    Arrays.setAll(buckets, _ -> new Longs());
    for (int i = 0; i < entries.size(); i++) {
      long entry = entries.get(i);
      buckets[bucketOf(entry) % FAN].add(entry);
    }
    for (int i = 0; i < FAN; i++) {
      if (filter.length > 0) {
        fill(filter, buckets[i].toArray());
      }
      putUnlessEmpty(
          keys.bucket(tier, number, group * FAN + i), buckets[i].toBytes(0, buckets[i].size()));
    }
    putUnlessEmpty(keys.filter(tier, number, group), Longs.write(filter, 0, filter.length));
  }

  private static void fill(long[] filter, long[] entries) {
    Arrays.sort(entries);
    for (int i = 0; i < entries.length; i++) {
      long hash = i > 0 && matches(entries[i - 1], entries[i]) ? entries[i] ^ REPEATED : entries[i];
      int at = place(hash, filter.length);
      filter[at] |= bits(hash, 0);
      filter[at + 1] |= bits(hash, 1);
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

  /** The first of a hash's two words in a filter. They are neighbours, to cost one cache miss. */
  private static int place(long hash, int words) {
    long even = ((hash >>> PLACE_BITS) * GOLDEN_RATIO) >>> Integer.SIZE;
    return (int) ((even * words) >>> Integer.SIZE) & ~1;
  }

  /** Three bits for each of those words. A shift uses six bits of its count. */
  private static long bits(long hash, int word) {
    long mixed = ((hash >>> PLACE_BITS) * MIXER) >>> (28 + 18 * word);
    return 1L << mixed | 1L << (mixed >>> 6) | 1L << (mixed >>> 12);
  }
}
