package interisland.dtn.link.coding;

import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Sizes;
import org.jspecify.annotations.Nullable;

/**
 * The latest symbols of a session, from the lowest that is unconfirmed. Both ends keep one for
 * {@link Frame.Spare spare repair}.
 */
public final class Span {

  private static final int MIN_RING = 16;

  private byte[] @Nullable [] ring = new byte[MIN_RING][];
  private long start;
  private long end;

  public void add(long sequence, byte[] symbol) {
    dropBelow(sequence + 1 - Sizes.MAX_SYMBOLS);
    if (sequence >= start) {
      if (sequence - start >= ring.length) {
        resize((int) Long.highestOneBit(sequence - start) * 2);
      }
      ring[slot(sequence)] = symbol;
      end = Math.max(end, sequence + 1);
    }
  }

  public byte @Nullable [] get(long sequence) {
    return sequence < start || sequence >= end ? null : ring[slot(sequence)];
  }

  /** The size of the largest symbol that it has in this range, or 0. */
  public int largest(long from, long to) {
    int most = 0;
    for (long at = from; at < to; at++) {
      byte[] symbol = get(at);
      most = Math.max(most, symbol == null ? 0 : symbol.length);
    }
    return most;
  }

  public void dropBelow(long sequence) {
    for (; start < Math.min(sequence, end); start++) {
      ring[slot(start)] = null;
    }
    start = Math.max(start, sequence);
    end = Math.max(end, start);
    if (ring.length > MIN_RING && size() < ring.length / MIN_RING) {
      resize(ring.length / 2);
    }
  }

  public void keepLast(int count) {
    dropBelow(end - count);
  }

  public long start() {
    return start;
  }

  public long end() {
    return end;
  }

  /** Gaps count. */
  public int size() {
    return (int) (end - start);
  }

  private void resize(int length) {
    byte[] @Nullable [] next = new byte[length][];
    for (long at = start; at < end; at++) {
      next[(int) at & (length - 1)] = get(at);
    }
    ring = next;
  }

  private int slot(long sequence) {
    return (int) sequence & (ring.length - 1);
  }
}
