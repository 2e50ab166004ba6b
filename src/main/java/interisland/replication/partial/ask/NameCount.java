package interisland.replication.partial.ask;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import interisland.replication.partial.wire.PartialTable;

/**
 * How many names are held in partial replicas or outstanding. Each will cost memory, absent ones
 * too, so a flood of junk must meet a limit. The state loop owns it.
 */
public final class NameCount {
  private static final byte[] KEY = PartialTable.NAME_COUNT.key().toBytes();

  private final Store store;
  private long unsaved;
  private boolean changed;

  /** The sum of the {@link RequestBacklog backlogs}, which are stored by themselves. */
  long awaited;

  NameCount(Store store) {
    this.store = store;
  }

  public long get() {
    byte[] count = store.get(KEY);
    return unsaved + (count == null ? 0 : new ByteReader(count).varint());
  }

  void add(long change) {
    unsaved += change;
    changed = true;
  }

  void flush() {
    if (changed) {
      store.put(KEY, new ByteWriter().varint(get()).toBytes());
      reload();
    }
  }

  /** Drops the unsaved changes, so that only the stored count is left. */
  void reload() {
    changed = false;
    unsaved = 0;
  }
}
