package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.PagedQueue;
import interisland.base.store.Store;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The last changes to one table of {@link Tallies}, in a stored queue. An owner's row is written
 * only when its newest change leaves the queue, so a host that keeps missing costs no row for each
 * ticket. The state loop owns it.
 */
final class RecentCounts {
  /** About two for each host of a large island. The first use after a reload reads them all. */
  static final int MAX_CHANGES = 1 << 16;

  private final PagedQueue changes;
  private final long salt;
  private final ObjLongConsumer<byte[]> rows;

  /** The count of each owner that has a change in the queue. Null until it is first needed. */
  private volatile @Nullable OwnerCounts newest;

  /** The consumer writes an owner's row. */
  RecentCounts(Store store, byte[] prefix, long salt, ObjLongConsumer<byte[]> rows) {
    changes = new PagedQueue(store, prefix);
    this.salt = salt;
    this.rows = rows;
  }

  /** The count, or {@link CountCache#UNKNOWN} if the owner's row has it. Any thread may call. */
  long get(byte[] owner) {
    return newest().get(owner);
  }

  boolean isEmpty() {
    return changes.isEmpty();
  }

  void prefetch(List<TicketRequest> requests) {
    newest().prefetch(requests);
  }

  /** The count must be higher than any of the owner's in the queue. */
  void add(byte[] owner, long count) {
    newest().put(owner, count);
    int bytes = 1 + owner.length + ByteWriter.varintBytes(count);
    changes.add(new ByteWriter(bytes).sized(owner).varint(count).finish());
    if (changes.size() > MAX_CHANGES) {
      settleOldest();
    }
  }

  /** Takes up to so many changes out of the queue, and returns whether it is then empty. */
  boolean settle(int most) {
    for (int i = 0; i < most && !changes.isEmpty(); i++) {
      settleOldest();
    }
    return changes.isEmpty();
  }

  void flush() {
    changes.flush();
  }

  private void settleOldest() {
    OwnerCounts counts = newest();
    ByteReader in = new ByteReader(changes.take());
    byte[] owner = in.sized();
    long count = in.varint();
    if (get(owner) == count) {
      // In this order, another thread finds the count in one place or the other.
      rows.accept(owner, count);
      counts.remove(owner);
    }
  }

  private OwnerCounts newest() {
    OwnerCounts known = newest;
    return known != null ? known : load();
  }

  private synchronized OwnerCounts load() {
    if (newest == null) {
      OwnerCounts read = new OwnerCounts(salt);
      changes.forEachStored(
          change -> {
            ByteReader in = new ByteReader(change);
            read.put(in.sized(), in.varint());
          });
      newest = read;
    }
    return newest;
  }
}
