package interisland.base.store;

import java.util.Arrays;

/**
 * The index entries of the segment of an {@link IndexedLog} that is still being filled, in the form
 * of an {@link IndexRun}'s. They are stored as they come, and found by a hash table in memory. The
 * log's lock guards it.
 */
final class NewestEntries {
  private static final int ROW_ENTRIES = 128;

  final Longs entries = new Longs();

  private final Store store;
  private final LogKeys keys;

  // These count entries from 1: the last of each slot, and the one before each entry in its slot.
  private int[] last = new int[16];
  private final Longs before = new Longs();

  private int saved;

  NewestEntries(Store store, LogKeys keys) {
    this.store = store;
    this.keys = keys;
    for (byte[] row;
        entries.size() % ROW_ENTRIES == 0 && (row = store.get(key(entries.size()))) != null; ) {
      for (long entry : Longs.read(row)) {
        add(entry);
      }
    }
    saved = entries.size();
  }

  void add(long entry) {
    entries.add(entry);
    if (entries.size() > last.length) {
      last = new int[2 * last.length];
      before.clear();
    }
    while (before.size() < entries.size()) {
      int slot = slot(entries.get(before.size()));
      before.add(last[slot]);
      last[slot] = before.size();
    }
  }

  /** The entries with this hash, newest first. */
  Longs find(long hash) {
    Longs found = new Longs();
    for (int at = last[slot(hash)]; at > 0; at = (int) before.get(at - 1)) {
      if (IndexRun.matches(entries.get(at - 1), hash)) {
        found.add(entries.get(at - 1));
      }
    }
    return found;
  }

  void flush() {
    while (saved < entries.size()) {
      int from = saved - saved % ROW_ENTRIES;
      saved = Math.min(from + ROW_ENTRIES, entries.size());
      store.put(key(from), entries.toBytes(from, saved));
    }
  }

  void clear() {
    for (int from = 0; from < saved; from += ROW_ENTRIES) {
      store.delete(key(from));
    }
    saved = 0;
    entries.clear();
    before.clear();
    Arrays.fill(last, 0);
  }

  private int slot(long hash) {
    return (int) (hash >>> IndexRun.PLACE_BITS) & (last.length - 1);
  }

  private byte[] key(int firstEntry) {
    return keys.newest().u32(firstEntry).toBytes();
  }
}
