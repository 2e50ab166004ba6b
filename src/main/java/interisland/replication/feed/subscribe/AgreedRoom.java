package interisland.replication.feed.subscribe;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.heap.HeapBudget;
import interisland.base.heap.Share;
import interisland.base.store.Store;
import interisland.replication.feed.wire.FeedTable;

/**
 * How large a name may grow by a feed's transactions. All gateways must refuse the same ones, so
 * the leader puts its own {@link Share#NAME} in the replicated state. The state loop owns it.
 */
public record AgreedRoom(Store store) {
  private static final long AMPLE = new HeapBudget(Long.MAX_VALUE).bytesFor(Share.NAME);

  public long bytes() {
    byte[] row = store.get(key());
    return row == null ? AMPLE : new ByteReader(row).varint();
  }

  public void set(long bytes) {
    store.put(key(), new ByteWriter().varint(bytes).toBytes());
  }

  private static byte[] key() {
    return FeedTable.NAME_ROOM.key().toBytes();
  }
}
