package interisland.base.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The Bloom filters of one {@link IndexRun}, one for each group. They are kept outside the heap,
 * where the collector would leave more than as much again free beside them. Any thread may call.
 */
final class RunFilters {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
  private static final long MIXER = 0xbf58476d1ce4e5b9L;

  /** Filters are laid end to end in slabs of up to 1 MiB. A larger filter has a slab of its own. */
  private static final int OFFSET_BITS = 17;

  private static final int SLAB_WORDS = 1 << OFFSET_BITS;

  /**
   * For each group, 0 until its filter is kept; then its slab plus one, its offset and its length.
   */
  private final AtomicLongArray kept;

  private volatile LongBuffer[] slabs = {};

  RunFilters(int groups) {
    kept = new AtomicLongArray(groups);
  }

  /** An empty filter of about so many bits. */
  static long[] blank(int bits) {
    return new long[2 * Math.ceilDiv(bits, 2 * Long.SIZE)];
  }

  /** Adds a hash to a filter, and returns whether it may have been there. */
  static boolean add(long[] filter, long hash) {
    int at = place(hash, filter.length);
    boolean passed = passes(hash, filter[at], filter[at + 1]);
    filter[at] |= bits(hash, 0);
    filter[at + 1] |= bits(hash, 1);
    return passed;
  }

  boolean has(int group) {
    return kept.get(group) != 0;
  }

  synchronized void keep(int group, long[] filter) {
    if (slabs.length == 0 || slabs[slabs.length - 1].remaining() <= filter.length) {
      long expected = (long) filter.length * (kept.length() + kept.length() / 8);
      int words = Math.max(filter.length, (int) Math.min(expected, SLAB_WORDS));
      LongBuffer[] more = Arrays.copyOf(slabs, slabs.length + 1);
      more[slabs.length] =
          ByteBuffer.allocateDirect(Math.max(words, kept.length()) * Long.BYTES)
              .order(ByteOrder.nativeOrder())
              .asLongBuffer();
      slabs = more;
    }
    LongBuffer slab = slabs[slabs.length - 1];
    long start = (long) slabs.length << OFFSET_BITS | slab.position();
    slab.put(filter);
    kept.set(group, start << Integer.SIZE | filter.length);
  }

  /** True only if the group's filter is kept, and lacks the hash. */
  boolean rulesOut(int group, long hash) {
    long found = kept.get(group);
    int words = (int) found;
    if (words == 0) {
      return found != 0;
    }
    int at = offset(found, hash);
    return !passes(hash, slab(found).get(at), slab(found).get(at + 1));
  }

  /** Reads what {@link #rulesOut} would, and decides nothing by it. */
  long touch(int group, long hash) {
    long found = kept.get(group);
    return (int) found == 0 ? 0 : slab(found).get(offset(found, hash));
  }

  private LongBuffer slab(long found) {
    return slabs[(int) (found >>> (Integer.SIZE + OFFSET_BITS)) - 1];
  }

  private static int offset(long found, long hash) {
    return ((int) (found >>> Integer.SIZE) & (SLAB_WORDS - 1)) + place(hash, (int) found);
  }

  private static boolean passes(long hash, long first, long second) {
    return ((bits(hash, 0) & ~first) | (bits(hash, 1) & ~second)) == 0;
  }

  /** The first of a hash's two words in a filter. They are neighbours, to cost one cache miss. */
  private static int place(long hash, int words) {
    long even = ((hash >>> IndexRun.PLACE_BITS) * GOLDEN_RATIO) >>> Integer.SIZE;
    return (int) ((even * words) >>> Integer.SIZE) & ~1;
  }

  /** Three bits for each of those words. A shift uses six bits of its count. */
  private static long bits(long hash, int word) {
    long mixed = ((hash >>> IndexRun.PLACE_BITS) * MIXER) >>> (28 + 18 * word);
    return 1L << mixed | 1L << (mixed >>> 6) | 1L << (mixed >>> 12);
  }
}
