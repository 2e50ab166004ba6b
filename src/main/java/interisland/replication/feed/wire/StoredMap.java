package interisland.replication.feed.wire;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A map by number, held in memory and written to the store at a checkpoint. Its values never
 * change. It iterates in key order, so a node that reloaded it acts like one that did not.
 */
public final class StoredMap<V> {
  private final Store store;
  private final byte[] prefix;
  private final NavigableMap<Long, V> rows = new TreeMap<>();
  private final SortedSet<Long> unsaved = new TreeSet<>();

  public StoredMap(Store store, ByteWriter prefix, Class<V> type) {
    this.store = store;
    this.prefix = prefix.toBytes();
    store.scanPrefix(
        this.prefix,
        (key, value) -> {
          rows.put(FeedTable.lastNumber(key), Cbor.decode(value, type));
          return true;
        });
  }

  public @Nullable V get(long key) {
    return rows.get(key);
  }

  public void put(long key, V value) {
    rows.put(key, value);
    unsaved.add(key);
  }

  public @Nullable V remove(long key) {
    V old = rows.remove(key);
    if (old != null) {
      unsaved.add(key);
    }
    return old;
  }

  public void clear() {
    unsaved.addAll(rows.keySet());
    rows.clear();
  }

  /** A live view, only for reading. */
  public NavigableMap<Long, V> rows() {
    return rows;
  }

  /** The keys now, so that the table may change while they are visited. */
  public List<Long> keys() {
    return List.copyOf(rows.keySet());
  }

  public void flush() {
    for (long number : unsaved) {
      byte[] key = new ByteWriter().raw(prefix).u64(number).toBytes();
      V value = rows.get(number);
      if (value == null) {
        store.delete(key);
      } else {
        store.put(key, Cbor.encode(value));
      }
    }
    unsaved.clear();
  }
}
