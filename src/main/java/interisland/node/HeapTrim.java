package interisland.node;

import java.util.function.LongSupplier;

/**
 * Asks for two collections whenever the heap has grown. G1 adds to the heap while its pauses take
 * more than a certain share of the time, though with a fixed young generation that shortens none of
 * them. It gives memory back only after marking, and by itself marks only a heap that is too full
 * to shrink. See journal/life-of-a-miss.md. One loop owns it.
 */
final class HeapTrim {
  static final long PAUSE_MS = 5000;

  /** A smaller heap is left alone. */
  static final long USUAL_BYTES = 160 << 20;

  private static final int GROWTH_DIVISOR = 8;

  private final LongSupplier heapBytes;
  private final Runnable collector;

  /** The least that the heap has been since the last collection was asked for. */
  private long leastBytes;

  /**
   * G1 sizes the heap before it frees the garbage that it has found, so only a second can shrink it
   * much.
   */
  private boolean secondDue;

  HeapTrim(LongSupplier heapBytes, Runnable collector) {
    this.heapBytes = heapBytes;
    this.collector = collector;
  }

  void look() {
    long bytes = heapBytes.getAsLong();
    leastBytes = Math.min(leastBytes, bytes);
    boolean grown = bytes > Math.max(USUAL_BYTES, leastBytes + leastBytes / GROWTH_DIVISOR);
    if (grown || secondDue) {
      secondDue = grown;
      leastBytes = bytes;
      collector.run();
    }
  }
}
