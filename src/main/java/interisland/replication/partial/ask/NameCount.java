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

  private NameCount() {}

  public static long get(Store store) {
    byte[] count = store.get(KEY);
    return count == null ? 0 : new ByteReader(count).varint();
  }

  static void add(Store store, long change) {
    store.put(KEY, new ByteWriter().varint(get(store) + change).toBytes());
  }

  /** Deletes a row that counts as one name, if it is there. */
  static void delete(Store store, byte[] key) {
    if (store.get(key) != null) {
      store.delete(key);
      add(store, -1);
    }
  }
}
