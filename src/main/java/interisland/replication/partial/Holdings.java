package interisland.replication.partial;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.partial.PartialCommand.HeldName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** When each held name was last known to be used. The state loop owns it. */
final class Holdings {
  static final long DAY_MS = 86_400_000;

  /** Longer than an answered ticket is kept, so that answering a ticket pins its names. */
  static final long IDLE_MS = 45 * DAY_MS;

  /** A use this soon after the last one is not worth a write. */
  static final long GRAIN_MS = 7 * DAY_MS;

  static final byte[] PREFIX = PartialTable.HELD.key().toBytes();

  /** One row. */
  record Holding(HeldName held, long usedAt, String origin) {
    static Holding of(Page.Row row) {
      Name apex = Name.fromWire(row.key(), PREFIX.length);
      Name name = Name.fromWire(row.key(), PREFIX.length + apex.length());
      ByteReader in = new ByteReader(row.value());
      return new Holding(new HeldName(apex, name), in.varint(), in.text());
    }
  }

  private final Store store;

  Holdings(Store store) {
    this.store = store;
  }

  @Nullable Holding get(HeldName held) {
    byte[] key = key(held);
    byte[] value = store.get(key);
    return value == null ? null : Holding.of(new Page.Row(key, value));
  }

  void put(HeldName held, String origin, long now) {
    byte[] key = key(held);
    if (store.get(key) == null) {
      NameCount.add(store, 1);
    }
    store.put(key, new ByteWriter().varint(now).text(origin).toBytes());
  }

  void remove(HeldName held) {
    NameCount.delete(store, key(held));
  }

  void touch(HeldName held, long now) {
    Holding holding = get(held);
    if (holding != null && now - holding.usedAt > GRAIN_MS) {
      put(held, holding.origin, now);
    }
  }

  /** Removes the rows of a zone, which are this many. */
  void removeAll(Name apex, long count) {
    if (count > 0) {
      store.deletePrefix(prefix(apex));
      NameCount.add(store, -count);
    }
  }

  void removeUnless(Name apex, Predicate<Name> kept) {
    Page.walk(
        store,
        prefix(apex),
        row -> {
          HeldName held = Holding.of(row).held();
          if (!kept.test(held.name())) {
            remove(held);
          }
        });
  }

  List<Name> namesIn(Name apex) {
    List<Name> names = new ArrayList<>();
    Page.walk(store, prefix(apex), row -> names.add(Holding.of(row).held().name()));
    return names;
  }

  boolean anyIn(Name apex) {
    return Page.read(store, prefix(apex), Store.after(prefix(apex)), 0).next() != null;
  }

  static byte[] prefix(Name apex) {
    return PartialTable.HELD.key().raw(apex.wire()).toBytes();
  }

  private static byte[] key(HeldName held) {
    return PartialTable.HELD.key().raw(held.apex().wire()).raw(held.name().wire()).toBytes();
  }
}
