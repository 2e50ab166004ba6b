package interisland.node;

import java.util.function.LongSupplier;

/**
 * Asks for collections whenever the heap has grown, since neither collector would give the memory
 * back by itself. One loop owns it.
 */
final class HeapTrim {
  /** The launcher gives the serial collector a smaller heap than this, and G1 at least this. */
  static final long SMALL_SITE_BYTES = 128 << 20;

  private static final int GROWTH_DIVISOR = 8;

  /** How a collector's heap is kept small. */
  enum Rule {
    /**
     * G1 adds to the heap while its pauses take more than a certain share of the time, though with
     * a fixed young generation that shortens none of them. It gives memory back only after marking,
     * and by itself marks only a heap that is too full to shrink. It sizes the heap before it frees
     * the garbage that it has found, so only a second collection can shrink it much. See
     * journal/life-of-a-miss.md.
     */
    G1(5000, 160 << 20, true),

    /**
     * The serial collector grows its heap to the limit before it looks for old garbage, of which
     * busy updates leave 4 MiB a second. See journal/small-sites.md.
     */
    SERIAL(500, 30 << 20, false);

    final long pauseMs;

    /** A smaller heap is left alone. */
    private final long usualBytes;

    private final boolean twice;

    Rule(long pauseMs, long usualBytes, boolean twice) {
      this.pauseMs = pauseMs;
      this.usualBytes = usualBytes;
      this.twice = twice;
    }

    static Rule forHeapOf(long mostBytes) {
      return mostBytes < SMALL_SITE_BYTES ? SERIAL : G1;
    }
  }

  private final Rule rule;
  private final LongSupplier heapBytes;
  private final Runnable collector;

  /** The least that the heap has been since the last collection was asked for. */
  private long leastBytes;

  private boolean secondDue;

  HeapTrim(Rule rule, LongSupplier heapBytes, Runnable collector) {
    this.rule = rule;
    this.heapBytes = heapBytes;
    this.collector = collector;
  }

  void look() {
    long bytes = heapBytes.getAsLong();
    leastBytes = Math.min(leastBytes, bytes);
    boolean grown = bytes > Math.max(rule.usualBytes, leastBytes + leastBytes / GROWTH_DIVISOR);
    if (grown || secondDue) {
      secondDue = grown && rule.twice;
      leastBytes = bytes;
      collector.run();
    }
  }
}
