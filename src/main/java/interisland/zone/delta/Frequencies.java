package interisland.zone.delta;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Codes a symbol by how often it has come in the same context. A symbol that is new there escapes
 * to the next context, which is a wider one. This is prediction by partial matching.
 */
final class Frequencies {
  private static final int MAX_CONTEXTS = 8;
  private static final int SYMBOL_BITS = 9;
  private static final int ONCE = 1 << SYMBOL_BITS;
  private static final int SYMBOL = ONCE - 1;

  private static final int LONG_MEMORY = 4096;

  /** A list whose mean count is higher seldom meets a new symbol. */
  private static final int FAMILIAR = 16;

  /** Nothing new is learnt once the lists take 2 MB. */
  private static final int MAX_POOL = 1 << 19;

  // The places in a list. Each entry is a count above a symbol, and the commonest come first.
  private static final int SIZE = 0;
  private static final int TOTAL = 1;
  private static final int ENTRIES = 2;

  /** The odds of an escape differ by a list's size and its mean count, in so many steps each. */
  private static final int STEPS = 8;

  private final int alphabet;

  /** A list's counts are halved at this total, so that they follow a change. */
  private final int memory;

  /** Where each context's list starts in the pool. The list at 0 stays empty. */
  private final IntMap lists = new IntMap();

  private final int[] contexts = new int[MAX_CONTEXTS];
  private final int[] escapeOdds = new int[MAX_CONTEXTS * STEPS * STEPS];

  /** The symbols that an escape has ruled out. */
  private final boolean[] excluded;

  private int[] pool = new int[32];
  private int used = ENTRIES;
  private int given;
  private @Nullable RangeCoder lastCoder;

  /** Keeps the compiler from dropping the reads that fetch memory. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  /** The symbols are below this, which is at most 512. */
  Frequencies(int alphabet) {
    this(alphabet, LONG_MEMORY);
  }

  Frequencies(int alphabet, int memory) {
    this.memory = memory;
    this.alphabet = alphabet;
    this.excluded = new boolean[alphabet];
  }

  /** Adds a context for the next symbol. The narrowest comes first. */
  Frequencies given(int context) {
    contexts[given] = context * MAX_CONTEXTS + given;
    given++;
    return this;
  }

  /** Writes or reads a symbol, as the methods of {@link RangeCoder} do. */
  @SuppressWarnings("ReferenceEquality") // each segment has a coder of its own
  int code(RangeCoder coder, int value) {
    if (coder != lastCoder) {
      lastCoder = coder;
      fetch();
    }
    int levels = given;
    given = 0;
    int list = lists.get(contexts[0]);
    int total = pool[list + TOTAL];
    int size = pool[list + SIZE];
    if (total <= FAMILIAR * size) {
      return size > 0 && !escapes(coder, value, list, 0, size, total)
          ? choose(coder, value, list, total)
          : search(coder, value, list, levels);
    }
    // Nearly all symbols go this way, on which an escape counts as having come once.
    coder.divide(total + 1);
    for (int at = list + ENTRIES, below = 0; below < total; at++) {
      int count = pool[at] >> SYMBOL_BITS;
      if (coder.isReading() ? coder.isWithin(below + count) : (pool[at] & SYMBOL) == value) {
        coder.take(below, count);
        return raise(list, at);
      }
      below += count;
    }
    coder.take(total, 1);
    return search(coder, value, list, levels);
  }

  /**
   * Applying a segment pushes the lists out of the processor's cache. Reading them all in order
   * costs less than missing them one at a time.
   */
  private void fetch() {
    int sum = lists.fetch();
    for (int at = 0; at < used; at += IntMap.CACHE_LINE_BYTES / Integer.BYTES) {
      sum += pool[at];
    }
    fetched = sum;
  }

  /** Tries the wider contexts, after an escape from the list of the narrowest. */
  private int search(RangeCoder coder, int value, int escaped, int levels) {
    int symbol = -1;
    int level = 1;
    exclude(escaped);
    for (; level < levels; level++) {
      int list = lists.get(contexts[level]);
      int size = 0;
      int total = 0;
      for (int at = list + ENTRIES, end = end(list); at < end; at++) {
        int count = count(at);
        size += Math.min(1, count);
        total += count;
      }
      if (size > 0 && !escapes(coder, value, list, level, size, total)) {
        symbol = choose(coder, value, list, total);
        break;
      }
      exclude(list);
    }
    symbol = symbol < 0 ? coder.uniform(value, alphabet) : symbol;
    Field.require(!excluded[symbol]);
    Arrays.fill(excluded, false);
    for (int narrower = 0; narrower < level && used < MAX_POOL - 2 * ONCE; narrower++) {
      add(contexts[narrower], symbol);
    }
    return symbol;
  }

  private void exclude(int list) {
    for (int at = list + ENTRIES, end = end(list); at < end; at++) {
      excluded[pool[at] & SYMBOL] = true;
    }
  }

  private boolean escapes(RangeCoder coder, int value, int list, int level, int size, int total) {
    int sizeStep = step(2 * size - 1);
    int meanStep = Math.clamp(step(2 * total - 1) - sizeStep, 0, STEPS - 1);
    int place = (level * STEPS + Math.min(sizeStep, STEPS - 1)) * STEPS + meanStep;
    return coder.bit(!coder.isReading() && !has(list, value), escapeOdds, place);
  }

  private int choose(RangeCoder coder, int value, int list, int total) {
    int at = list + ENTRIES;
    if (count(at) < total) {
      int below = 0;
      coder.divide(total);
      while (coder.isReading()
          ? !coder.isWithin(below + count(at))
          : (pool[at] & SYMBOL) != value) {
        below += count(at++);
      }
      coder.take(below, count(at));
    }
    return raise(list, at);
  }

  /** Counts the entry's symbol, and gives it. */
  private int raise(int list, int found) {
    int at = found;
    int entry = pool[at] + ONCE;
    for (; at > list + ENTRIES && pool[at - 1] < entry; at--) {
      pool[at] = pool[at - 1];
    }
    pool[at] = entry;
    if (++pool[list + TOTAL] >= memory) {
      halve(list);
    }
    return entry & SYMBOL;
  }

  private boolean has(int list, int symbol) {
    for (int at = list + ENTRIES; at < end(list); at++) {
      if ((pool[at] & SYMBOL) == symbol) {
        return true;
      }
    }
    return false;
  }

  private void halve(int list) {
    pool[list + TOTAL] = 0;
    for (int at = list + ENTRIES; at < end(list); at++) {
      pool[at] -= pool[at] / (2 * ONCE) * ONCE;
      pool[list + TOTAL] += pool[at] >> SYMBOL_BITS;
    }
  }

  /** A list has room for a power of two of entries, and moves when that is full. */
  private void add(int context, int symbol) {
    int list = lists.get(context);
    int size = pool[list + SIZE];
    if (Integer.bitCount(size) <= 1) {
      int moved = used;
      used += ENTRIES + Math.max(1, 2 * size);
      if (used > pool.length) {
        pool = Arrays.copyOf(pool, 2 * Integer.highestOneBit(used));
      }
      System.arraycopy(pool, list, pool, moved, ENTRIES + size);
      lists.put(context, moved);
      list = moved;
    }
    pool[end(list)] = ONCE | symbol;
    pool[list + SIZE]++;
    pool[list + TOTAL]++;
  }

  private int count(int at) {
    return excluded[pool[at] & SYMBOL] ? 0 : pool[at] >> SYMBOL_BITS;
  }

  private int end(int list) {
    return list + ENTRIES + pool[list + SIZE];
  }

  /** The whole part of a positive number's binary logarithm. */
  static int step(int number) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(number);
  }
}
