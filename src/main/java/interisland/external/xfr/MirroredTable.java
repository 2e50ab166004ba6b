package interisland.external.xfr;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Page;
import interisland.base.store.Store;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * A table of the replicated store that is also kept in memory. The state loop writes; any thread
 * may read.
 */
public final class MirroredTable<K extends Comparable<K>, V> {
  private final Store store;
  private final byte[] prefix;
  private final Class<K> keyType;
  private final Class<V> valueType;
  private volatile NavigableMap<K, V> rows = new ConcurrentSkipListMap<>();

  public MirroredTable(Store store, ByteWriter prefix, Class<K> keyType, Class<V> valueType) {
    this.store = store;
    this.prefix = prefix.toBytes();
    this.keyType = keyType;
    this.valueType = valueType;
  }

  public void reload() {
    NavigableMap<K, V> loaded = new ConcurrentSkipListMap<>();
    Page.walk(
        store,
        prefix,
        row ->
            loaded.put(
                Cbor.decode(row.key(), prefix.length, keyType),
                Cbor.decode(row.value(), valueType)));
    rows = loaded;
  }

  public @Nullable V get(K key) {
    return rows.get(key);
  }

  /** In the order of their keys. */
  public NavigableMap<K, V> all() {
    return Collections.unmodifiableNavigableMap(rows);
  }

  /** Sets a row, or with null removes it. Returns what it was. */
  public @Nullable V put(K key, @Nullable V value) {
    V old = value == null ? rows.remove(key) : rows.put(key, value);
    if (!Objects.equals(old, value)) {
      byte[] stored = new ByteWriter().raw(prefix).raw(Cbor.encode(key)).toBytes();
      if (value == null) {
        store.delete(stored);
      } else {
        store.put(stored, Cbor.encode(value));
      }
    }
    return old;
  }
}
