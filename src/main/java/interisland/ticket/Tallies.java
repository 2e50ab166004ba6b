package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.base.store.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One table of counts that only rise, by address or inbox. A change waits among the {@link
 * RecentCounts}. Writing it to its row clears the mark of an idle count, which is one more byte.
 * The state loop owns it.
 */
final class Tallies {
  private final Store store;
  private final TicketTable table;
  private final CountCache cache;
  private final RecentCounts recent;

  /** Null until it is first needed. */
  private volatile @Nullable Boolean unused;

  Tallies(Store store, TicketTable table, long salt) {
    this.store = store;
    this.table = table;
    cache = new CountCache(salt);
    byte[] prefix = TicketTable.RECENT_COUNTS.key().raw(table.key().toBytes()).toBytes();
    recent = new RecentCounts(store, prefix, salt, this::write);
  }

  void flush() {
    recent.flush();
  }

  void prefetch(List<TicketRequest> requests) {
    if (!isUnused()) {
      recent.prefetch(requests);
    }
  }

  /** Most islands have no secrets, so one of their tables never has a count. */
  private boolean isUnused() {
    if (unused == null) {
      byte[] prefix = table.key().toBytes();
      unused =
          recent.isEmpty() && Page.read(store, prefix, Store.after(prefix), 1).rows().isEmpty();
    }
    return unused;
  }

  long get(byte[] owner) {
    if (isUnused()) {
      return 0;
    }
    long count = remembered(owner);
    if (count == CountCache.UNKNOWN) {
      count = count(store.probe(key(owner)));
      cache.put(owner, count);
    }
    return count;
  }

  /** Like {@link #get}, but for any thread. */
  long peek(byte[] owner) {
    if (Boolean.TRUE.equals(unused)) {
      return 0;
    }
    long count = remembered(owner);
    return count == CountCache.UNKNOWN ? count(store.peek(key(owner))) : count;
  }

  private long remembered(byte[] owner) {
    long count = recent.get(owner);
    return count == CountCache.UNKNOWN ? cache.get(owner) : count;
  }

  private static long count(byte @Nullable [] value) {
    return value == null ? 0 : new ByteReader(value).varint();
  }

  /** Returns the new count. */
  long addOne(byte[] owner) {
    long count = get(owner) + 1;
    if (count == 1) {
      unused = false;
    }
    recent.add(owner, count);
    return count;
  }

  private void write(byte[] owner, long count) {
    store.put(key(owner), new ByteWriter().varint(count).toBytes());
    cache.put(owner, count);
  }

  /**
   * Writes up to so many changes to their rows. Returns whether all are, which the calls below
   * need.
   */
  boolean settle(int most) {
    return recent.settle(most);
  }

  /** Whether the count is marked, or there is none. */
  boolean isIdle(byte[] owner) {
    byte[] value = store.get(key(owner));
    return value == null || value.length > new ByteWriter().varint(get(owner)).size();
  }

  /** Marks the count as idle, and returns whether it was idle already. */
  boolean markIdle(byte[] owner) {
    if (isIdle(owner)) {
      return true;
    }
    store.put(key(owner), new ByteWriter().varint(get(owner)).u8(1).toBytes());
    return false;
  }

  void forget(byte[] owner) {
    store.delete(key(owner));
    cache.put(owner, 0);
  }

  private byte[] key(byte[] owner) {
    return table.key().raw(owner).toBytes();
  }
}
