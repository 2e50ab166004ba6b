package interisland.replication.feed;

import interisland.base.store.Store;
import interisland.replication.feed.wire.FeedTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The zones that another island lists though it knows that they have moved away. An island that was
 * restored from before the move may have shown the new origin's zone, so no heartbeat confirms
 * these to it. They are stored from format 4. The state loop owns it.
 */
record CededListings(Store store, String origin) {
  /** In order. */
  List<Long> ids() {
    List<Long> ids = new ArrayList<>();
    store.scanPrefix(
        FeedTable.CEDED.key(origin).toBytes(), (key, _) -> ids.add(FeedTable.lastNumber(key)));
    return ids;
  }

  boolean has(long id) {
    return store.get(key(id)) != null;
  }

  void add(Collection<Long> ids) {
    ids.stream().filter(id -> !has(id)).forEach(id -> store.put(key(id), new byte[0]));
  }

  void remove(long id) {
    store.delete(key(id));
  }

  private byte[] key(long id) {
    return FeedTable.CEDED.key(origin).u64(id).toBytes();
  }
}
