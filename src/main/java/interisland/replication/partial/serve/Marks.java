package interisland.replication.partial.serve;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.base.store.StoredQueue;
import interisland.dns.Name;
import interisland.replication.partial.wire.PartialTable;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One island's marked subscriptions, in the order in which they are looked at. An entry is an apex
 * and a name. A zone's first few marks share one queue. The rest wait in a queue of the zone's own,
 * and those queues take turns, so a busy zone holds up no other. The state loop owns it.
 */
final class Marks {
  static final int FEW = 300;

  private final Store store;
  private final StoredQueue shared;

  /** The prefix of the zones' queues, and the key of the apex whose turn was the last. */
  private final byte[] prefix;

  private final NavigableMap<Name, StoredQueue> byZone = new TreeMap<>();

  Marks(Store store, String island) {
    this.store = store;
    shared = new StoredQueue(store, PartialTable.MARKED.key(island).toBytes());
    prefix = PartialTable.ZONE_MARKS.key(island).toBytes();
    for (byte[] key = firstFrom(key(Name.ROOT)); key != null; ) {
      Name apex = Name.fromWire(key, prefix.length);
      byZone.put(apex, new StoredQueue(store, key(apex)));
      key = firstFrom(Store.after(key(apex)));
    }
  }

  void add(byte[] entry) {
    shared.add(entry);
  }

  /** Adds a mark of a zone that has many, or is being swept. */
  void addApart(byte[] entry) {
    StoredQueue queue =
        byZone.computeIfAbsent(Name.fromWire(entry), apex -> new StoredQueue(store, key(apex)));
    queue.add(entry);
  }

  /** Whether any mark can be taken while this zone, if there is one, is being swept. */
  boolean hasNext(@Nullable Name swept) {
    return !shared.isEmpty()
        || byZone.size() > (swept != null && byZone.containsKey(swept) ? 1 : 0);
  }

  /** Whether some zone has a queue of its own. */
  boolean hasBacklog() {
    return !byZone.isEmpty();
  }

  /**
   * Takes the next mark, or gives null. With {@code zonesTurn}, the zones' own queues go before the
   * shared one.
   */
  byte @Nullable [] take(@Nullable Name swept, boolean zonesTurn) {
    Name apex = zonesTurn || shared.isEmpty() ? nextZone(swept) : null;
    if (apex == null) {
      return shared.isEmpty() ? null : shared.take();
    }
    StoredQueue queue = requireNonNull(byZone.get(apex));
    byte[] entry = queue.take();
    if (queue.isEmpty()) {
      byZone.remove(apex);
    }
    store.put(prefix, apex.wire());
    return entry;
  }

  private @Nullable Name nextZone(@Nullable Name swept) {
    if (byZone.isEmpty()) {
      return null;
    }
    byte[] last = store.get(prefix);
    Name next = after(last == null ? Name.ROOT : Name.fromWire(last));
    next = next.equals(swept) ? after(next) : next;
    return next.equals(swept) ? null : next;
  }

  private Name after(Name apex) {
    return requireNonNullElse(byZone.higherKey(apex), byZone.firstKey());
  }

  void clear() {
    shared.clear();

    if (!byZone.isEmpty()) {
      byZone.clear();
      store.deletePrefix(prefix);
    }
  }

  private byte @Nullable [] firstFrom(byte[] key) {
    return Page.read(store, key, Store.after(prefix), 0).next();
  }

  private byte[] key(Name apex) {
    return new ByteWriter().raw(prefix).raw(apex.wire()).toBytes();
  }
}
