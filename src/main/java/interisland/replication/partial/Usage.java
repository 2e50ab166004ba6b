package interisland.replication.partial;

import interisland.zone.lookup.Uses;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Which held names this node's lookups have read lately: one bit for each name's hash. Any thread
 * may note a use, without locking; a bit lost in a race is set again by the next use. Names that
 * share a bit keep each other alive, but only until the next period mixes the hashes anew. Whole
 * zones have bits of their own, so that their many names keep no others alive.
 */
public final class Usage implements Uses {
  private static final int INDEX_BITS = 22;

  /** One period's marks. */
  record Marks(long[] bits, long multiplier) {
    private int index(long hash, boolean whole) {
      return (int) ((hash * multiplier) >>> (Long.SIZE - INDEX_BITS))
          | (whole ? 1 << INDEX_BITS : 0);
    }

    boolean has(long hash, boolean whole) {
      int index = index(hash, whole);
      return (bits[index >>> 6] & (1L << index)) != 0;
    }
  }

  private volatile Marks marks = blank(1);
  private final AtomicBoolean news = new AtomicBoolean();

  @Override
  public void accept(long hash) {
    note(hash, false);
  }

  @Override
  public void acceptInWhole(long hash) {
    note(hash, true);
  }

  private void note(long hash, boolean whole) {
    Marks current = marks;
    // Reading first keeps a popular name's cache line shared between cores.
    if (!current.has(hash, whole)) {
      int index = current.index(hash, whole);
      current.bits[index >>> 6] |= 1L << index;
      news.set(true);
    }
  }

  /** This period's marks, if they have gained one since they were last taken. */
  @Nullable Marks takeNews() {
    return news.getAndSet(false) ? marks : null;
  }

  /** Starts a new period, and returns the marks of the last. */
  Marks rotate() {
    Marks last = marks;
    marks = blank(last.multiplier * 0x9e3779b97f4a7c15L);
    return last;
  }

  private static Marks blank(long multiplier) {
    return new Marks(new long[(2 << INDEX_BITS) / Long.SIZE], multiplier);
  }
}
