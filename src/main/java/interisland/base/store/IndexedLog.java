package interisland.base.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Millions of small records in a store, which are appended, found by hashes, and removed in any
 * order. It writes about one row for every 25 records, where a table with two indexes would write
 * three for each. See journal/tickets-in-pages.md and journal/life-of-a-miss.md.
 *
 * <p>After a {@link #flush}, its rows depend only on what was added and removed. Make a new object
 * after the store was replaced. The store's writer changes it, and any thread may read. A search
 * for a hash that no record has seldom takes the log's lock, so it does not wait for the writer.
 */
public final class IndexedLog {
  private static final long[] NO_TAGS = {};

  /** A record, and its place. Places count the records ever added, from 0. */
  public record Entry(long place, byte[] record) {}

  private final LogShape shape;
  private final Neighbours neighbours = new Neighbours();
  private final LiveRecords live;
  private final LogPages pages;
  private final LogIndex index;

  @SuppressWarnings("UnusedVariable") // the compiler would otherwise drop the reads
  private long prefetched;

  /**
   * The log takes the keys under the prefix, in that table and in the {@linkplain Keyspace#FILED
   * filed} and {@linkplain Keyspace#FILED_BRIEFLY briefly filed} ones of the same number.
   */
  public IndexedLog(Store store, byte[] prefix) {
    this(store, new LogKeys(prefix), LogShape.STORED);
  }

  IndexedLog(Store store, LogKeys keys, LogShape shape) {
    this.shape = shape;
    live = new LiveRecords(store, keys, shape);
    pages = new LogPages(store, keys, shape, live, neighbours);
    index = new LogIndex(store, keys, shape, pages, this);
  }

  /** The place of the next record. */
  public long end() {
    return pages.end();
  }

  /**
   * Appends a record.
   *
   * @param hashes one or more to find it by, the first most quickly; their top bits must be even,
   *     whatever a client sends
   */
  public void add(byte[] record, long... hashes) {
    addTagged(record, hashes, NO_TAGS);
  }

  /**
   * Appends a record with tags. A tag is a hash that many records may share. It is indexed only
   * once for each page, so only {@link #findPages} is sure to lead to its records.
   */
  public void addTagged(byte[] record, long[] hashes, long[] tags) {
    long place = pages.end();
    synchronized (this) {
      long[] indexed = hashes;
      for (long tag : tags) {
        if (!index.isInPageOf(place, tag)) {
          indexed = Arrays.copyOf(indexed, indexed.length + 1);
          indexed[indexed.length - 1] = tag;
        }
      }
      index.add(place, indexed);
      pages.add(record, indexed);
    }
    index.keepUp(place);
  }

  /** The record at a place, or null if it was removed. */
  public synchronized byte @Nullable [] get(long place) {
    return pages.get(place);
  }

  public synchronized void remove(long place) {
    index.load();
    if (pages.remove(place)) {
      index.pageDeleted(place);
    }
  }

  /**
   * In order, the places of the records with this hash, from a given place on. Among them may be a
   * few whose record was removed, or has another hash.
   */
  public synchronized long[] find(long hash, long from, int limit) {
    return index.find(hash, from, limit);
  }

  /**
   * In order, the first places of the first pages that may hold a record with any of these hashes
   * or tags. They begin with the page of the given place. Only an empty result says that no more
   * follow.
   */
  public long[] findPages(long[] hashes, long from, int limit) {
    return Arrays.stream(hashes)
        .flatMap(hash -> Arrays.stream(find(hash, from - shape.slot(from), limit)))
        .sorted()
        .limit(limit)
        .map(place -> place - shape.slot(place))
        .distinct()
        .toArray();
  }

  public int pageSize() {
    return shape.pageSize();
  }

  /**
   * Brings into the processor's cache what searches for these hashes will read. A search waits for
   * each read in turn, whereas these overlap. It takes no lock.
   */
  public void prefetch(long[] hashes) {
    prefetched = index.prefetch(hashes);
  }

  /** False only if no record has this hash. It takes no lock and reads nothing. */
  public boolean mayHave(long hash) {
    return index.mayHave(hash);
  }

  /** The record with this hash that passes a test, which at most one may do. Null if none does. */
  public synchronized @Nullable Entry findOnly(long hash, Predicate<byte[]> test) {
    long known = neighbours.find(hash);
    Entry near = known == Neighbours.UNKNOWN ? null : newest(new long[] {known}, test);
    return near != null ? near : newest(index.find(hash, 0, Integer.MAX_VALUE), test);
  }

  /** The newest record with this hash that passes a test, or null. */
  public @Nullable Entry findNewest(long hash, Predicate<byte[]> test) {
    if (!mayHave(hash)) {
      return null;
    }
    synchronized (this) {
      return newest(index.find(hash, 0, Integer.MAX_VALUE), test);
    }
  }

  private @Nullable Entry newest(long[] places, Predicate<byte[]> test) {
    for (int i = places.length - 1; i >= 0; i--) {
      byte[] record = pages.get(places[i]);
      if (record != null && test.test(record)) {
        return new Entry(places[i], record);
      }
    }
    return null;
  }

  /** The first records from one place up to, and not including, another. */
  public synchronized List<Entry> read(long from, long to, int limit) {
    List<Entry> entries = new ArrayList<>();
    long end = Math.min(to, pages.end());
    for (long place = live.skipEmpty(from);
        place < end && entries.size() < limit;
        place = live.skipEmpty(place + 1)) {
      byte[] record = pages.get(place);
      if (record != null) {
        entries.add(new Entry(place, record));
      }
    }
    return entries;
  }

  /** Gives back the memory that it can fill again from the store. */
  public synchronized void rest() {
    index.rest();
    pages.rest();
  }

  /** Writes what is only in memory. */
  public synchronized void flush() {
    pages.flush();
    live.flush();
  }
}
