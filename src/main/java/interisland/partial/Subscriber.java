package interisland.partial;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.store.Page;
import interisland.store.Store;
import interisland.store.StoredQueue;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** An island that asks this one for names. The state loop owns it. */
final class Subscriber {
  final String island;
  final StoredQueue asked;
  final StoredQueue marked;

  /** The zones whose {@link Served#due} is set. */
  final NavigableSet<Name> due = new TreeSet<>();

  private final Store store;
  private final NavigableMap<Name, Served> zones = new TreeMap<>();

  Subscriber(Store store, String island) {
    this.store = store;
    this.island = island;
    asked = new StoredQueue(store, Table.ASKED.key(island).toBytes());
    marked = new StoredQueue(store, Table.MARKED.key(island).toBytes());
    byte[] prefix = Table.SERVED.key(island).toBytes();
    Page.walk(
        store,
        prefix,
        row -> {
          Name apex = Name.fromWire(row.key(), prefix.length);
          Served served = Served.read(row.value());
          zones.put(apex, served);
          if (served.due) {
            due.add(apex);
          }
        });
  }

  Map<Name, Served> zones() {
    return Collections.unmodifiableMap(zones);
  }

  /** Changes the record of a zone, which starts if there is none, and makes a seal due. */
  void change(Name apex, Consumer<Served> change) {
    Served served = zones.computeIfAbsent(apex, _ -> new Served());
    if (!served.due) {
      served.due = true;
      due.add(apex);
    }
    change.accept(served);
    store.put(key(apex), served.toBytes());
  }

  void makeDue(Name apex) {
    if (!served(apex).due) {
      change(apex, _ -> {});
    }
  }

  Served served(Name apex) {
    return requireNonNull(zones.get(apex));
  }

  /** Notes that the island was told all that there is to tell of the zone. */
  void settle(Name apex) {
    Served served = served(apex);
    served.due = false;
    due.remove(apex);
    if (served.names == 0) {
      zones.remove(apex);
      store.delete(key(apex));
    } else {
      store.put(key(apex), served.toBytes());
    }
  }

  void clear() {
    asked.clear();
    marked.clear();
    due.clear();
    zones.clear();
    store.deletePrefix(Table.SERVED.key(island).toBytes());
  }

  private byte[] key(Name apex) {
    return Table.SERVED.key(island).raw(apex.wire()).toBytes();
  }
}
