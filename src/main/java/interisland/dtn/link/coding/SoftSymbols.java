package interisland.dtn.link.coding;

import java.lang.ref.SoftReference;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The symbols that a receiver's {@link Span} had to give up, though the sender's spare repair still
 * covers them. They take only heap that nothing else needs, so any may be gone when it is wanted.
 */
final class SoftSymbols {
  private static final int PAGE = 256;

  private final NavigableMap<Long, SoftReference<byte[][]>> pages = new TreeMap<>();
  private long start;

  /** No symbol before this one is of use. */
  long start() {
    return start;
  }

  void add(long sequence, byte @Nullable [] symbol) {
    if (sequence >= start && symbol != null) {
      byte[][] page = page(sequence);
      if (page == null) {
        page = new byte[PAGE][];
        pages.put(sequence / PAGE, new SoftReference<>(page));
      }
      page[(int) (sequence % PAGE)] = symbol;
    }
  }

  byte @Nullable [] get(long sequence) {
    byte[][] page = sequence < start ? null : page(sequence);
    return page == null ? null : page[(int) (sequence % PAGE)];
  }

  void dropBelow(long sequence) {
    start = Math.max(start, sequence);
    while (!pages.isEmpty() && pages.firstKey() < start / PAGE) {
      pages.pollFirstEntry();
    }
  }

  private byte @Nullable [][] page(long sequence) {
    SoftReference<byte[][]> page = pages.get(sequence / PAGE);
    return page == null ? null : page.get();
  }
}
