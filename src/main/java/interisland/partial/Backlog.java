package interisland.partial;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.store.Store;

/**
 * Counts the names that are outstanding at one origin, level by level, so that a name's place in
 * the queue is known without a search. The state loop writes; any thread may read, a little late.
 */
final class Backlog {
  private final Store store;
  private final byte[] key;
  private final long[] entered = new long[Turn.LEVELS];
  private final long[] left = new long[Turn.LEVELS];
  private long open;
  private long answered;
  private boolean changed;

  Backlog(Store store, String island) {
    this.store = store;
    key = Table.BACKLOG.key(island).toBytes();
    byte[] row = store.get(key);
    if (row != null) {
      ByteReader in = new ByteReader(row);
      answered = in.varint();
      for (int level = 0; level < Turn.LEVELS; level++) {
        entered[level] = in.varint();
        left[level] = in.varint();
        open += entered[level] - left[level];
      }
    }
  }

  /** Returns the name's number within its level. */
  long enter(int level) {
    open++;
    changed = true;
    return entered[level]++;
  }

  /** A name moves up to another level, and gets a new number. */
  long move(int from, int to) {
    changed = true;
    left[from]++;
    return entered[to]++;
  }

  void leave(int level) {
    changed = true;
    left[level]++;
    open--;
    answered++;
  }

  long open() {
    return open;
  }

  long answered() {
    return answered;
  }

  void save() {
    if (changed) {
      changed = false;
      ByteWriter out = new ByteWriter().varint(answered);
      for (int level = 0; level < Turn.LEVELS; level++) {
        out.varint(entered[level]).varint(left[level]);
      }
      store.put(key, out.toBytes());
    }
  }
}
