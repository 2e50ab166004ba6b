package interisland.base.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Millions of small records in a store, which are appended, found by hashes, and removed in any
 * order. It writes about one row for every 20 records, where a table with two indexes would write
 * three for each. See journal/tickets-in-pages.md.
 *
 * <p>After a {@link #flush}, its rows depend only on what was added and removed. Make a new object
 * after the store was replaced. The store's writer changes it, and any thread may read.
 */
public final class IndexedLog {
  private static final int SEGMENT_BITS = 12;

  /** A record, and its place. Places count the records ever added, from 0. */
  public record Entry(long place, byte[] record) {}

  private final Neighbours neighbours = new Neighbours();
  private final LogPages pages;
  private final LogIndex index;

  /**
   * It takes the keys under the prefix, in that table and in the {@linkplain Keyspace#FILED filed}
   * one of the same number.
   */
  public IndexedLog(Store store, byte[] prefix) {
    this(store, new LogKeys(prefix), SEGMENT_BITS);
  }

  IndexedLog(Store store, LogKeys keys, int segmentBits) {

    pages = new LogPages(store, keys, neighbours);
    index = new LogIndex(store, keys, segmentBits, neighbours);
  }

  /** The place of the next record. */
  public synchronized long end() {
    return pages.end();
  }

  /**
   * Appends a record.
   *
   * @param hashes one or more to find it by, the first most quickly; their top bits must be even,
   *     whatever a client sends
   */
  public synchronized void add(byte[] record, long... hashes) {

    index.add(pages.end(), hashes);
    pages.add(record, hashes[0]);
  }

  /** Null if the record was removed. */
  public synchronized byte @Nullable [] get(long place) {
    return pages.get(place);
  }

  public synchronized void remove(long place) {

    pages.remove(place);
    index.removed(place);
  }

  /**
   * In order, the places of the records with this hash, from a given place on. Among them may be a
   * few whose record was removed, or has another hash.
   */
  public synchronized long[] find(long hash, long from, int limit) {
    return index.find(hash, from, limit);
  }

  /** The record with this hash that passes a test, which at most one may do. Null if none does. */
  public synchronized @Nullable Entry findOnly(long hash, Predicate<byte[]> test) {
    long known = neighbours.find(hash);
    Entry near = known == Neighbours.UNKNOWN ? null : newest(new long[] {known}, test);
    return near != null ? near : findNewest(hash, test);
  }

  /** The newest record with this hash that passes a test, or null. */
  public synchronized @Nullable Entry findNewest(long hash, Predicate<byte[]> test) {
    return newest(index.find(hash, 0, Integer.MAX_VALUE), test);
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
    for (long place = index.skipEmpty(from);
        place < end && entries.size() < limit;
        place = index.skipEmpty(place + 1)) {
      byte[] record = pages.get(place);
      if (record != null) {
        entries.add(new Entry(place, record));
      }
    }
    return entries;
  }

  /** Writes what is only in memory. */
  public synchronized void flush() {
    pages.flush();
    index.flush();
  }
}
