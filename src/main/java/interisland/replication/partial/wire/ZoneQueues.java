package interisland.replication.partial.wire;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.base.store.StoredQueue;
import interisland.dns.Name;
import java.util.Arrays;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** A stored queue for each zone, so that no zone waits behind another. The state loop owns it. */
public final class ZoneQueues {
  private final Store store;
  private final byte[] prefix;

  /** None is empty. */
  private final NavigableMap<Name, StoredQueue> queues = new TreeMap<>();

  public ZoneQueues(Store store, byte[] prefix) {
    this.store = store;
    this.prefix = prefix;
    apexesAfter(store, prefix).forEach(apex -> queues.put(apex, open(apex)));
  }

  /** The apexes that follow this prefix in any key. */
  public static SortedSet<Name> apexesAfter(Store store, byte[] prefix) {
    SortedSet<Name> apexes = new TreeSet<>();
    byte[] end = Store.after(prefix);
    for (byte[] key = Page.read(store, prefix, end, 0).next(); key != null; ) {
      Name apex = Name.fromWire(key, prefix.length);
      apexes.add(apex);
      byte[] past = Store.after(Arrays.copyOf(key, prefix.length + apex.length()));
      key = Page.read(store, past, end, 0).next();
    }
    return apexes;
  }

  /** The zones that have anything queued, in order. */
  public Set<Name> apexes() {
    return Collections.unmodifiableSet(queues.keySet());
  }

  public void add(Name apex, byte[] item) {
    queues.computeIfAbsent(apex, this::open).add(item);
  }

  public byte[] first(Name apex) {
    return queue(apex).first();
  }

  public byte[] take(Name apex) {
    StoredQueue queue = queue(apex);
    byte[] item = queue.take();
    if (queue.isEmpty()) {
      queues.remove(apex);
    }
    return item;
  }

  public void clear() {
    queues.values().forEach(StoredQueue::clear);
    queues.clear();
  }

  private StoredQueue queue(Name apex) {
    return requireNonNull(queues.get(apex), "the zone has nothing queued");
  }

  private StoredQueue open(Name apex) {
    return new StoredQueue(store, new ByteWriter().raw(prefix).raw(apex.wire()).toBytes());
  }
}
