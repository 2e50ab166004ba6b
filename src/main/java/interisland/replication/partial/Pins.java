package interisland.replication.partial;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.partial.wire.PartialTable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names that an operator has preloaded for good. A pin goes by its name alone, so it outlasts
 * any change of zones. The state loop owns it.
 */
final class Pins {
  private static final byte[] PREFIX = PartialTable.PINS.key().toBytes();
  private static final byte[] COUNT = PartialTable.PIN_COUNT.key().toBytes();

  /** A page, and the first name of the next, or null after the last. */
  record Some(List<Name> names, @Nullable Name next) {}

  private final Store store;
  private volatile long count;

  Pins(Store store) {
    this.store = store;
  }

  void reload() {
    byte[] row = store.get(COUNT);
    count = row == null ? 0 : new ByteReader(row).varint();
  }

  /** Any thread may call. */
  long count() {
    return count;
  }

  boolean has(Name name) {
    return count > 0 && store.probe(key(name)) != null;
  }

  void add(Name name) {
    if (!has(name)) {
      store.put(key(name), new byte[0]);
      setCount(count + 1);
    }
  }

  void remove(Name name) {
    if (has(name)) {
      store.delete(key(name));
      setCount(count - 1);
    }
  }

  /**
   * Removes the first few pins at or below a name, and returns whether more are left. They go as
   * one range, so that the next call need not step over each.
   */
  boolean removeSome(Name under, int limit) {
    Some some = within(under, under, limit);
    if (!some.names.isEmpty()) {
      store.deleteRange(key(under), some.next == null ? Store.after(key(under)) : key(some.next));
      setCount(count - some.names.size());
    }
    return some.next != null;
  }

  /** The pins at or below a name, from one of them on. */
  Some within(Name under, Name from, int limit) {
    if (count == 0) {
      return new Some(List.of(), null);
    }
    Page page = Page.read(store, key(from), Store.after(key(under)), limit);
    byte[] next = page.next();
    return new Some(
        page.rows().stream().map(row -> name(row.key())).toList(),
        next == null ? null : name(next));
  }

  private void setCount(long now) {
    count = now;
    store.put(COUNT, new ByteWriter().varint(now).toBytes());
  }

  private static Name name(byte[] key) {
    return Name.fromTreeKey(Arrays.copyOfRange(key, PREFIX.length, key.length));
  }

  private static byte[] key(Name name) {
    return PartialTable.PINS.key().raw(name.treeKey()).toBytes();
  }
}
