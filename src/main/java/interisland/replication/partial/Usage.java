package interisland.replication.partial;

import interisland.zone.lookup.Hits;
import interisland.zone.lookup.Uses;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Which held names this node's lookups have read lately: one bit for each name's hash. Any thread
 * may note a use, without locking; a bit lost in a race is set again by a later use. Names that
 * share a bit keep each other alive, but only until the next period mixes the hashes anew. Whole
 * zones have bits of their own, so that their many names keep no others alive.
 */
public final class Usage implements Uses {
  /** The bits of an index among whole zones' names, and the fewest among the others'. */
  private static final int LEAST_BITS = 22;

  private static final int MOST_BITS = 28;

  /** With a tenth of the names used each day, seven in eight of the others can then expire. */
  private static final int MARKS_A_NAME = 32;

  /**
   * One period's marks. Those of whole zones come first.
   *
   * @param recent those that were set since {@link Usage#clearRecent}. A lookup reads only these
   */
  record Marks(long[] bits, long[] recent, long multiplier, int indexBits) {
    private int index(long hash, boolean whole) {
      long mixed = hash * multiplier;
      return whole
          ? (int) (mixed >>> (Long.SIZE - LEAST_BITS))
          : (int) (mixed >>> (Long.SIZE - indexBits)) + (1 << LEAST_BITS);
    }

    boolean has(long hash, boolean whole) {
      return isSet(bits, index(hash, whole));
    }
  }

  private volatile Marks marks = blank(1, LEAST_BITS);
  private final AtomicBoolean news = new AtomicBoolean();
  private final AtomicBoolean recentNews = new AtomicBoolean();

  private final Hits hits;

  public Usage(Hits hits) {
    this.hits = hits;
  }

  @Override
  public Hits hits() {
    return hits;
  }

  @Override
  public void accept(long hash) {
    note(hash, false);
  }

  @Override
  public void acceptInWhole(long hash) {
    note(hash, true);
  }

  @Override
  public long touch(long hash, boolean whole) {
    Marks current = marks;
    return current.recent[current.index(hash, whole) >>> 6];
  }

  private void note(long hash, boolean whole) {
    Marks current = marks;
    int index = current.index(hash, whole);
    // Reading first keeps a popular name's cache line shared between cores.
    if (!isSet(current.recent, index)) {
      current.recent[index >>> 6] |= 1L << index;
      if (!whole) {
        recentNews.set(true);
      }
      if (!isSet(current.bits, index)) {
        current.bits[index >>> 6] |= 1L << index;
        news.set(true);
      }
    }
  }

  private static boolean isSet(long[] bits, int index) {
    return (bits[index >>> 6] & (1L << index)) != 0;
  }

  /** Whether a name of a partial zone was read since {@link #clearRecent}. */
  public boolean isRecent(long hash) {
    Marks current = marks;
    return isSet(current.recent, current.index(hash, false));
  }

  /** Whether another name has become recent since the last call. */
  public boolean takeRecentNews() {
    return recentNews.getAndSet(false);
  }

  public void clearRecent() {
    Arrays.fill(marks.recent, 0);
  }

  /** This period's marks, if they have gained one since they were last taken. */
  @Nullable Marks takeNews() {
    return news.getAndSet(false) ? marks : null;
  }

  /** Starts a new period, with room for so many held names. Returns the marks of the last. */
  Marks rotate(long names) {
    Marks last = marks;
    int bits = Long.SIZE - Long.numberOfLeadingZeros(names * MARKS_A_NAME);
    marks = blank(last.multiplier * 0x9e3779b97f4a7c15L, Math.clamp(bits, LEAST_BITS, MOST_BITS));
    return last;
  }

  private static Marks blank(long multiplier, int indexBits) {
    int words = ((1 << LEAST_BITS) + (1 << indexBits)) / Long.SIZE;
    return new Marks(new long[words], new long[words], multiplier, indexBits);
  }
}
