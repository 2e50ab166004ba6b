package interisland.external.resolver;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import interisland.dns.Name;
import interisland.zone.SecretHash;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A hash table from names to rows of numbers, off the heap. A name costs its own bytes, those of
 * its columns, and about 20 more. A row has a number that stays the same while it exists. One
 * thread may use it.
 */
final class NameRows {
  static final int NONE = -1;

  /** A row's own fields. The columns follow them. */
  private static final int NEXT = 0;

  private static final int HASH = 4;
  private static final int NAME = 8;
  private static final int LENGTH = 12;
  static final int FIRST_COLUMN = 13;

  /** Names are kept in sizes that are this far apart. */
  private static final int GRAIN = 8;

  final Slab rows;
  private final Slab[] names = new Slab[Math.ceilDiv(Name.MAX_BYTES, GRAIN)];

  /** The first row of each chain, plus one. */
  private MemorySegment buckets = Slab.allocate(64L * Integer.BYTES);

  private int size;

  /** The columns of a new row are zero. They end at this offset. */
  NameRows(int rowBytes) {
    rows = new Slab(rowBytes);
    Arrays.setAll(names, size -> new Slab(GRAIN * (size + 1)));
  }

  /** The name's row, or {@link #NONE}. */
  int find(Name name) {
    int hash = hash(name);
    for (int row = first(hash); row != NONE; row = rows.getInt(row, NEXT)) {
      if (rows.getInt(row, HASH) == hash
          && stored(row).mismatch(MemorySegment.ofArray(name.wire())) < 0) {
        return row;
      }
    }
    return NONE;
  }

  int findOrAdd(Name name) {
    int row = find(name);
    if (row != NONE) {
      return row;
    }
    if (++size > capacity()) {
      grow();
    }
    row = rows.take();
    rows.setInt(row, HASH, hash(name));
    rows.setInt(row, NAME, slabFor(name.length()).take());
    rows.setByte(row, LENGTH, name.length());
    stored(row).copyFrom(MemorySegment.ofArray(name.wire()));
    link(row);
    return row;
  }

  Name name(int row) {
    return Name.adopt(stored(row).toArray(JAVA_BYTE));
  }

  void remove(int row) {
    int hash = rows.getInt(row, HASH);
    int before = NONE;
    for (int at = first(hash); at != row; at = rows.getInt(at, NEXT)) {
      before = at;
    }
    if (before == NONE) {
      setFirst(hash, rows.getInt(row, NEXT));
    } else {
      rows.setInt(before, NEXT, rows.getInt(row, NEXT));
    }
    slabFor(rows.getByte(row, LENGTH)).giveBack(rows.getInt(row, NAME));
    rows.giveBack(row);
    size--;
  }

  private MemorySegment stored(int row) {
    int length = rows.getByte(row, LENGTH);
    return slabFor(length).slice(rows.getInt(row, NAME), length);
  }

  private Slab slabFor(int length) {
    return names[(length - 1) / GRAIN];
  }

  private void grow() {
    MemorySegment old = buckets;
    buckets = Slab.allocate(2 * old.byteSize());
    for (long at = 0; at < old.byteSize(); at += Integer.BYTES) {
      for (int row = old.get(JAVA_INT, at) - 1; row != NONE; ) {
        int next = rows.getInt(row, NEXT);
        link(row);
        row = next;
      }
    }
  }

  private void link(int row) {
    int hash = rows.getInt(row, HASH);
    rows.setInt(row, NEXT, first(hash));
    setFirst(hash, row);
  }

  private int first(int hash) {
    return buckets.getAtIndex(JAVA_INT, hash & (capacity() - 1)) - 1;
  }

  private void setFirst(int hash, int row) {
    buckets.setAtIndex(JAVA_INT, hash & (capacity() - 1), row + 1);
  }

  private long capacity() {
    return buckets.byteSize() / Integer.BYTES;
  }

  private static int hash(Name name) {
    return (int) SecretHash.of(name.wire(), 0, name.length());
  }
}
