package interisland.ticket;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.store.Store;

/**
 * One table of counts that only rise, by address or inbox. Every change is written through. The
 * state loop owns it.
 */
final class Tallies {
  private final Store store;
  private final Table table;
  private final CountCache cache = new CountCache();

  Tallies(Store store, Table table) {
    this.store = store;
    this.table = table;
  }

  long get(byte[] owner) {
    long count = cache.get(owner);
    if (count == CountCache.UNKNOWN) {
      byte[] value = store.get(key(owner));
      count = value == null ? 0 : new ByteReader(value).varint();
      cache.put(owner, count);
    }
    return count;
  }

  /** Returns the new count. */
  long addOne(byte[] owner) {
    long count = get(owner) + 1;
    store.put(key(owner), new ByteWriter().varint(count).toBytes());
    cache.put(owner, count);
    return count;
  }

  private byte[] key(byte[] owner) {
    return table.key().raw(owner).toBytes();
  }
}
