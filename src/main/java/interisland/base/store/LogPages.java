package interisland.base.store;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records of an {@link IndexedLog}, in {@linkplain LogPage pages}. A full page is written once.
 * Removing a record sets a bit, and the page is deleted with its last record. The log's lock guards
 * it.
 */
final class LogPages {
  /** Each page has one place in the cache, by its number. */
  private static final int CACHED_PAGES = 512;

  final LiveRecords live;
  final Neighbours neighbours;
  private final Store store;
  private final LogKeys keys;
  private final LogShape shape;

  /**
   * The cache is made for the first full page, since an island may have thousands of small logs.
   */
  private long[] cachedNumbers = {};

  /** Null stands for a page that was deleted. */
  private @Nullable LogPage[] cached = {};

  /** The items after the last full page. */
  private List<byte[]> open = new ArrayList<>();

  private boolean openChanged;
  private volatile long end;

  LogPages(Store store, LogKeys keys, LogShape shape, LiveRecords live, Neighbours neighbours) {
    this.store = store;
    this.keys = keys;
    this.shape = shape;
    this.live = live;
    this.neighbours = neighbours;
    byte[] row = store.get(keys.end());
    if (row != null) {
      ByteReader in = new ByteReader(row);
      end = in.varint();
      open = Items.read(in);
    }
  }

  /** The place of the next record. Reading it needs no lock. */
  long end() {
    return end;
  }

  void add(byte[] record, long[] hashes) {
    long place = end;
    live.add(place);
    open.add(LogPage.item(record, hashes));
    openChanged = true;
    end = place + 1;
    if (open.size() == shape.pageSize()) {
      // A full page is not cached, as most pages would only grow old on the heap, unread.
      store.put(keys.records(shape.page(place)), Items.join(open));
      open.clear();
    }
  }

  /** The record at a place, or null if it was removed. */
  byte @Nullable [] get(long place) {
    int slot = shape.slot(place);
    if (isOpen(place)) {
      return LogPage.recordOf(open.get(slot));
    }
    long removed = live.mask(place);
    LogPage page = (removed >>> slot & 1) != 0 ? null : pageOf(place);
    if (page == null) {
      return null;
    }
    // The newest segment's entries are in memory, and may yet be left out of its run.
    if (!page.noted && (place ^ end) >>> shape.segmentBits() != 0) {
      noteNeighbours(page, place - slot, shape.allRemoved() & ~removed & ~page.blank);
    }
    return page.record(slot);
  }

  /** Removes a record, and returns whether its page went with it. */
  boolean remove(long place) {
    if (get(place) == null) {
      throw new IllegalStateException("record " + place + " was already removed");
    }
    int slot = shape.slot(place);
    long removed = 0;
    if (isOpen(place)) {
      open.set(slot, LogPage.blanked(open.get(slot)));
      openChanged = true;
    } else {
      removed = live.mask(place) | requireNonNull(pageOf(place)).blank | 1L << slot;
      live.setMask(place, removed);
    }
    live.remove(place);
    if (removed != shape.allRemoved()) {
      return false;
    }
    store.delete(keys.records(shape.page(place)));
    cache(shape.page(place), null);
    return true;
  }

  /** The page of a place, whether or not it is full. Null if it was deleted. */
  @Nullable LogPage pageOf(long place) {
    if (isOpen(place)) {
      return new LogPage(Items.join(open), open.size());
    }
    long number = shape.page(place);
    int at = (int) (number % CACHED_PAGES);
    if (cached.length == 0 || cachedNumbers[at] != number) {
      cache(number, store.get(keys.records(number)));
    }
    return cached[at];
  }

  /** Lets go of the cached pages. */
  void rest() {
    cached = new LogPage[0];
    cachedNumbers = new long[0];
    neighbours.clear();
  }

  void flush() {
    if (openChanged) {
      store.put(keys.end(), Items.write(new ByteWriter().varint(end), open));
      openChanged = false;
    }
  }

  private boolean isOpen(long place) {
    return shape.page(place) == shape.page(end);
  }

  private void noteNeighbours(LogPage page, long firstPlace, long slots) {
    page.noted = true;
    for (long left = slots; left != 0; left &= left - 1) {
      int slot = Long.numberOfTrailingZeros(left);
      neighbours.note(page.hash(slot, 0), firstPlace + slot);
    }
  }

  private void cache(long number, byte @Nullable [] row) {
    if (cached.length == 0) {
      cached = new LogPage[CACHED_PAGES];
      cachedNumbers = new long[CACHED_PAGES];
      Arrays.fill(cachedNumbers, -1);
    }
    int at = (int) (number % CACHED_PAGES);
    cached[at] = row == null ? null : new LogPage(row, shape.pageSize());
    cachedNumbers[at] = number;
  }
}
