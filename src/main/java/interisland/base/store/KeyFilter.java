package interisland.base.store;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Rules out keys of one table without a read, which would look into each of RocksDB's levels. It is
 * a Bloom filter that grows with the table up to a fixed size, and is never saved: it learns the
 * table's keys in order, a few for each probe, and speaks for the part that it has seen. The
 * store's writer owns it.
 */
final class KeyFilter {
  /** 4 MiB, which rule out all but 3 absent keys in 1,000 at a million, and 3 in 4 at ten. */
  static final int MAX_WORDS = 1 << 19;

  /** The filter begins this many times smaller, and learns the table again when it grows. */
  private static final int GROWTH = 8;

  /** Learning costs a probe about half as much as the read that it will save. */
  private static final int PROBES_A_LESSON = 64;

  private static final int KEYS_A_LESSON = 512;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  /** What has been learned since the filter last began. */
  private static final class Known {
    final LongBuffer words;

    /** The first key that has not been learned, or null once all have. */
    volatile byte @Nullable [] unlearned;

    Known(int size, byte[] table) {
      words = ByteBuffer.allocateDirect(size * Long.BYTES).asLongBuffer();
      unlearned = table;
    }

    int index(long hash) {
      return (int) (hash >>> 42) & (words.capacity() - 1);
    }
  }

  private final Store store;
  private final byte[] table;
  private final int maxWords;

  /** What the filter has learned, or null once the table has proved too large. */
  private volatile @Nullable Known known;

  private long bitsSet;
  private int probes;

  /** The greatest size is a power of two. */
  KeyFilter(Store store, byte[] table, int maxWords) {
    this.store = store;
    this.table = table;
    this.maxWords = maxWords;
    begin(maxWords / GROWTH);
  }

  boolean covers(byte[] key) {
    return key.length >= Keyspace.TABLE_BYTES && key[0] == table[0] && key[1] == table[1];
  }

  /** Must hear of every key that is put into its table. */
  void add(byte[] key) {
    Known now = known;
    if (now != null) {
      set(now, key);
      renewIfFull(now, false);
    }
  }

  /** Learns a little more, and then is as {@link #rulesOut}. */
  boolean probe(byte[] key) {
    Known now = known;
    byte[] from = now == null ? null : now.unlearned;
    if (now != null && from != null && ++probes % PROBES_A_LESSON == 0) {
      Page page = Page.read(store, from, Store.after(table), KEYS_A_LESSON);
      page.rows().forEach(row -> set(now, row.key()));
      now.unlearned = page.next();
      renewIfFull(now, true);
    }
    return rulesOut(key);
  }

  /** True only if the key is not in the store. Any thread may call. */
  boolean rulesOut(byte[] key) {
    Known now = known;
    if (now == null) {
      return false;
    }
    byte[] from = now.unlearned;
    if (from != null && Arrays.compareUnsigned(key, from) >= 0) {
      return false;
    }
    long hash = hash(key);
    return (bits(hash) & ~now.words.get(now.index(hash))) != 0;
  }

  private void set(Known now, byte[] key) {
    long hash = hash(key);
    long word = now.words.get(now.index(hash));
    now.words.put(now.index(hash), word | bits(hash));
    bitsSet += Long.bitCount(bits(hash) & ~word);
  }

  private void renewIfFull(Known now, boolean learning) {
    int size = now.words.capacity();
    long quarter = (long) size * Long.SIZE / 4;
    if (size < maxWords && bitsSet > quarter) {
      begin(maxWords);
    } else if (bitsSet > 3 * quarter && learning) {
      known = null;
    } else if (bitsSet > 3 * quarter) {
      // Many of its keys may have been deleted.
      begin(size);
    }
  }

  private void begin(int size) {
    known = new Known(size, table);
    bitsSet = 0;
  }

  private static long hash(byte[] key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key, 0, key.length);
    return checksum.getValue() * GOLDEN_RATIO;
  }

  /**
   * Three bits of one word, so that a key costs one cache miss. A shift uses six bits of its count.
   */
  private static long bits(long hash) {
    return 1L << (hash >>> 36) | 1L << (hash >>> 30) | 1L << (hash >>> 24);
  }
}
