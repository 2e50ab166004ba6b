package interisland.base.store;

import java.util.BitSet;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.LongConsumer;

/**
 * The index entries of the segment of an {@link IndexedLog} that is still being filled, in the form
 * of an {@link IndexRun}'s. They are in memory alone, and the segment's pages can make them again.
 * So the entries of a deleted page count for nothing. The log's lock guards all but {@link #last}.
 */
final class NewestEntries {
  static final long NONE = -1;

  /** A hash table with chains. It counts entries from 1, and 0 ends a chain. */
  private static final class Table {
    final long[] entries;
    final int[] before;
    final AtomicIntegerArray lastOfSlot;

    Table(int slots) {
      // A quarter more, so that a few tags do not double the table of a full segment.
      entries = new long[slots + slots / 4];
      before = new int[entries.length];
      lastOfSlot = new AtomicIntegerArray(slots);
    }

    void set(int number, long entry) {
      entries[number] = entry;
      before[number] = lastOfSlot.get(slot(entry));
      lastOfSlot.set(slot(entry), number);
    }

    int slot(long hash) {
      return (int) (hash >>> IndexRun.PLACE_BITS) & (lastOfSlot.length() - 1);
    }
  }

  /** The place of the segment's first record. */
  final long first;

  private final LogShape shape;
  private final BitSet deletedPages = new BitSet();
  private volatile Table table = new Table(16);
  private int size;

  /** Reads the pages from the segment's first place on. */
  NewestEntries(LogShape shape, LogPages pages, long first) {
    this.shape = shape;
    this.first = first;
    for (long place = first; place < pages.end(); place += shape.pageSize()) {
      LogPage page = pages.pageOf(place);
      for (int slot = 0; page != null && slot < page.slots(); slot++) {
        for (int i = 0; i < page.hashes(slot); i++) {
          add(page.hash(slot, i), place + slot);
        }
      }
    }
  }

  int size() {
    return size;
  }

  void add(long hash, long place) {
    if (size + 1 == table.entries.length) {
      grow();
    }
    table.set(++size, (hash & ~IndexRun.PLACE_MASK) | (place - first));
  }

  private void grow() {
    Table larger = new Table(2 * table.lastOfSlot.length());
    long[] entries = table.entries;
    for (int number = 1; number <= size; number++) {
      larger.set(number, entries[number]);
    }
    table = larger;
  }

  void pageDeleted(long place) {
    if (place >= first) {
      deletedPages.set((int) shape.page(place - first));
    }
  }

  /** The last place that was added with this hash, or {@link #NONE}. Its page may be deleted. */
  long last(long hash) {
    Table now = table;
    for (int at = now.lastOfSlot.get(now.slot(hash)); at > 0; at = now.before[at]) {
      if (IndexRun.matches(now.entries[at], hash)) {
        return first + (now.entries[at] & IndexRun.PLACE_MASK);
      }
    }
    return NONE;
  }

  /** See {@link IndexedLog#prefetch}. */
  long prefetch(long[] hashes) {
    Table now = table;
    long sum = 0;
    for (long hash : hashes) {
      int at = now.lastOfSlot.getPlain(now.slot(hash));
      sum += now.entries[at] + now.before[at];
    }
    return sum;
  }

  /** The places with this hash, newest first. */
  Longs find(long hash) {
    Table now = table;
    Longs places = new Longs();
    for (int at = now.lastOfSlot.get(now.slot(hash)); at > 0; at = now.before[at]) {
      long entry = now.entries[at];
      if (IndexRun.matches(entry, hash) && counts(entry)) {
        places.add(first + (entry & IndexRun.PLACE_MASK));
      }
    }
    return places;
  }

  /** Visits the entries, oldest first. */
  void forEach(LongConsumer visitor) {
    long[] entries = table.entries;
    for (int number = 1; number <= size; number++) {
      if (counts(entries[number])) {
        visitor.accept(entries[number]);
      }
    }
  }

  private boolean counts(long entry) {
    return !deletedPages.get((int) shape.page(entry & IndexRun.PLACE_MASK));
  }
}
