package interisland.replication.partial;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;

/**
 * How far an origin's two streams of replies to one island have been written, or applied. Format 1
 * has no numbers, and stores nothing. The state loop owns it.
 */
final class RequestCounts {
  private final Store store;
  private final byte[] key;
  long replies;
  long late;

  /** At the origin: see {@link LateReply#heard}. */
  long heard;

  RequestCounts(Store store, byte[] key) {
    this.store = store;
    this.key = key;
    byte[] row = store.get(key);
    if (row != null) {
      ByteReader in = new ByteReader(row);
      replies = in.varint();
      late = in.varint();
      heard = in.varint();
    }
  }

  void save() {
    store.put(key, new ByteWriter().varint(replies).varint(late).varint(heard).toBytes());
  }

  void clear() {
    replies = 0;
    late = 0;
    heard = 0;
    store.delete(key);
  }
}
