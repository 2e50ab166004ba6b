package interisland.base.store;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The records of an {@link IndexedLog}, 64 to a page, each after the top of its first hash. A full
 * page is written once. Removing a record sets a bit, and the page is deleted with its last record.
 * The log's lock guards it.
 */
final class LogPages {
  private static final int PAGE_RECORDS = Long.SIZE;
  private static final int CACHED_PAGES = 512;
  private static final int MAX_UNSAVED_MASKS = 4096;
  private static final int HASH_BYTES = (Long.SIZE - IndexRun.PLACE_BITS) / Byte.SIZE;
  private static final long ALL = -1;
  private static final byte[] BLANK = {};

  /** A full page. Only the records that are read are copied out of its row. */
  private static final class Leaf {
    final byte[] row;
    final int[] starts = new int[PAGE_RECORDS];
    long removed;

    /** A page that has no row has no records left. */
    Leaf(byte @Nullable [] stored) {
      row = stored == null ? new byte[PAGE_RECORDS] : stored;
      ByteReader in = new ByteReader(row);
      for (int slot = 0; slot < PAGE_RECORDS; slot++) {
        starts[slot] = in.position();
        int length = in.count(in.remaining());
        in.skip(length);
        removed |= length == 0 ? 1L << slot : 0;
      }
    }

    /** Reads a slot's length, and then its hash and its record. */
    ByteReader at(int slot) {
      ByteReader in = new ByteReader(row);
      in.skip(starts[slot]);
      return in;
    }
  }

  private final Store store;
  private final LogKeys keys;
  private final Neighbours neighbours;
  private final SequencedMap<Long, Leaf> cached = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Long, Long> unsavedMasks = new HashMap<>();

  /** The records after the last full page. A removed one is blank. */
  private List<byte[]> open = new ArrayList<>();

  private boolean openChanged;
  private long end;

  LogPages(Store store, LogKeys keys, Neighbours neighbours) {
    this.neighbours = neighbours;
    this.store = store;
    this.keys = keys;
    byte[] row = store.get(keys.end());
    if (row != null) {
      ByteReader in = new ByteReader(row);
      end = in.varint();
      open = Items.read(in);
    }
  }

  long end() {
    return end;
  }

  void add(byte[] record, long hash) {
    openChanged = true;
    open.add(
        ByteBuffer.allocate(HASH_BYTES + record.length)
            .putInt((int) (hash >>> Integer.SIZE))
            .put((byte) (hash >>> IndexRun.PLACE_BITS))
            .put(record)
            .array());
    if (++end % PAGE_RECORDS == 0) {
      long page = end / PAGE_RECORDS - 1;
      byte[] row = Items.write(new ByteWriter(4096), open);
      store.put(keys.records(page), row);
      cache(page, new Leaf(row));
      open.clear();
    }
  }

  /** Null if it was removed. */
  byte @Nullable [] get(long place) {
    byte[] stored = stored(place);
    return stored == null ? null : Arrays.copyOfRange(stored, HASH_BYTES, stored.length);
  }

  private byte @Nullable [] stored(long place) {
    int slot = (int) (place % PAGE_RECORDS);
    if (isOpen(place)) {
      return open.get(slot).length == 0 ? null : open.get(slot);
    }
    Leaf leaf = leaf(place / PAGE_RECORDS);
    return (leaf.removed >>> slot & 1) != 0 ? null : leaf.at(slot).sized();
  }

  void remove(long place) {
    if (stored(place) == null) {
      throw new IllegalStateException("record " + place + " was already removed");
    }
    int slot = (int) (place % PAGE_RECORDS);
    if (isOpen(place)) {
      open.set(slot, BLANK);
      openChanged = true;
      return;
    }
    long page = place / PAGE_RECORDS;
    Leaf leaf = leaf(page);
    leaf.removed |= 1L << slot;
    if (leaf.removed == ALL) {
      unsavedMasks.remove(page);
      store.delete(keys.records(page));
      store.delete(keys.removed(page));
    } else if (unsavedMasks.put(page, leaf.removed) == null
        && unsavedMasks.size() > MAX_UNSAVED_MASKS) {
      flush();
    }
  }

  void flush() {
    if (openChanged) {
      store.put(keys.end(), Items.write(new ByteWriter().varint(end), open));
      openChanged = false;
    }
    unsavedMasks.forEach(
        (page, mask) ->
            store.put(keys.removed(page), new ByteWriter(Long.BYTES).u64(mask).finish()));
    unsavedMasks.clear();
  }

  private boolean isOpen(long place) {
    return place / PAGE_RECORDS == end / PAGE_RECORDS;
  }

  private Leaf leaf(long page) {
    Leaf leaf = cached.get(page);
    if (leaf == null) {
      leaf = load(page);
      noteNeighbours(page, leaf);
      cache(page, leaf);
    }
    return leaf;
  }

  private void noteNeighbours(long page, Leaf leaf) {
    for (long left = ~leaf.removed; left != 0; left &= left - 1) {
      int slot = Long.numberOfTrailingZeros(left);
      ByteReader in = leaf.at(slot);
      in.varint();
      long hash = (long) in.u32() << Integer.SIZE | (long) in.u8() << IndexRun.PLACE_BITS;
      neighbours.note(hash, page * PAGE_RECORDS + slot);
    }
  }

  private Leaf load(long page) {
    Leaf leaf = new Leaf(store.get(keys.records(page)));
    Long unsaved = unsavedMasks.get(page);
    byte[] saved = unsaved != null || leaf.removed == ALL ? null : store.get(keys.removed(page));
    leaf.removed |= unsaved != null ? unsaved : saved == null ? 0 : new ByteReader(saved).u64();
    return leaf;
  }

  private void cache(long page, Leaf leaf) {
    cached.put(page, leaf);
    if (cached.size() > CACHED_PAGES) {
      cached.pollFirstEntry();
    }
  }
}
