package interisland.ticket;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.store.Store;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;

/**
 * One table of counts, with the recent ones cached. The same few addresses come again and again
 * among millions of other keys, and reading them back from the store is its slowest kind of read.
 * Every change is written through. The state loop owns it.
 */
final class Tallies {
  private static final int MAX_CACHED = 32_768;

  private final Store store;
  private final Table table;
  private final LinkedHashMap<ByteBuffer, Long> cached = new LinkedHashMap<>();

  Tallies(Store store, Table table) {
    this.store = store;
    this.table = table;
  }

  long get(byte[] owner) {
    Long known = cached.get(ByteBuffer.wrap(owner));
    if (known != null) {
      return known;
    }
    byte[] value = store.get(key(owner));
    long count = value == null ? 0 : new ByteReader(value).varint();
    remember(owner, count);
    return count;
  }

  /** Returns the new count. */
  long add(byte[] owner, int change) {
    long count = get(owner) + change;
    if (count == 0) {
      store.delete(key(owner));
    } else {
      store.put(key(owner), new ByteWriter().varint(count).toBytes());
    }
    remember(owner, count);
    return count;
  }

  private void remember(byte[] owner, long count) {
    cached.putLast(ByteBuffer.wrap(owner), count);
    if (cached.size() > MAX_CACHED) {
      cached.pollFirstEntry();
    }
  }

  private byte[] key(byte[] owner) {
    return table.key().raw(owner).toBytes();
  }
}
