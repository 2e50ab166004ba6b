package interisland.base.store;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Rules out keys of one table without a read, which would look into each of RocksDB's levels. It is
 * a Bloom filter of a fixed size that is made only when probes come fast, and is never saved: it
 * learns the table's keys in order, a few for each probe, and speaks for the part that it has seen.
 * The store's writer owns it.
 */
final class KeyFilter {
  /** 4 MiB, which rule out all but 3 absent keys in 1,000 at a million, and 3 in 4 at ten. */
  static final int WORDS = 1 << 19;

  /** It is made once this many probes have come within a second. */
  static final int BUSY_PROBES = 2048;

  private static final long BUSY_NANOS = 1_000_000_000;

  /** Learning costs a probe about half as much as the read that it will save. */
  private static final int PROBES_A_LESSON = 64;

  private static final int KEYS_A_LESSON = 512;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private final Store store;
  private final byte[] table;
  private final int size;
  private volatile @Nullable LongBuffer words;
  private long bitsSet;

  /** The first key that has not been learned, or null once all have. */
  private volatile byte @Nullable [] unlearned;

  private boolean tooLarge;
  private int probes;
  private long countedFrom;

  /** The size is a number of words, and a power of two. */
  KeyFilter(Store store, byte[] table, int size) {
    this.store = store;
    this.table = table;
    this.size = size;
  }

  boolean covers(byte[] key) {
    return key.length >= Keyspace.TABLE_BYTES && key[0] == table[0] && key[1] == table[1];
  }

  /** Must hear of every key that is put into its table. */
  void add(byte[] key) {
    LongBuffer known = words;
    if (known == null) {
      return;
    }
    long hash = hash(key);
    long word = known.get(index(hash));
    known.put(index(hash), word | bits(hash));
    bitsSet += Long.bitCount(bits(hash) & ~word);
    if (bitsSet > 3L * size * Long.SIZE / 4) {
      // Many of its keys may have been deleted, so it starts again, unless it never got to the end.
      tooLarge = unlearned != null;
      words = null;
    }
  }

  /** True only if the key is not in the store. */
  boolean rulesOut(byte[] key, long nanos) {
    byte[] from = unlearned;
    if (words == null) {
      beginIfBusy(nanos);
    } else if (from != null && ++probes % PROBES_A_LESSON == 0) {
      learn(from);
    }
    return rulesOut(key);
  }

  /** The same for any thread, by what has been learned so far. */
  boolean rulesOut(byte[] key) {
    LongBuffer known = words;
    byte[] from = unlearned;
    if (known == null || (from != null && Arrays.compareUnsigned(key, from) >= 0)) {
      return false;
    }
    long hash = hash(key);
    return (bits(hash) & ~known.get(index(hash))) != 0;
  }

  private void beginIfBusy(long nanos) {
    if (probes == 0 || nanos - countedFrom > BUSY_NANOS) {
      countedFrom = nanos;
      probes = 0;
    }
    if (++probes >= BUSY_PROBES && !tooLarge) {
      // In this order, no other thread takes the empty filter for a complete one.
      unlearned = table;
      words = ByteBuffer.allocateDirect(size * Long.BYTES).asLongBuffer();
      bitsSet = 0;
      probes = 0;
    }
  }

  private void learn(byte[] from) {
    Page page = Page.read(store, from, Store.after(table), KEYS_A_LESSON);
    page.rows().forEach(row -> add(row.key()));
    unlearned = page.next();
  }

  private static long hash(byte[] key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key, 0, key.length);
    return checksum.getValue() * GOLDEN_RATIO;
  }

  private int index(long hash) {
    return (int) (hash >>> 42) & (size - 1);
  }

  /** Three bits of one word, so that a key costs one cache miss. A shift uses six of its count. */
  private static long bits(long hash) {
    return 1L << (hash >>> 36) | 1L << (hash >>> 30) | 1L << (hash >>> 24);
  }
}
