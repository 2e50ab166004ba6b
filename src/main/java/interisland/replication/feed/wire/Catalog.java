package interisland.replication.feed.wire;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.codec.Sha256;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.zone.ZoneLimit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One origin's zone list. A change, and its new root hash, cost in proportion to the change. Each
 * row has the local version at which it last changed, so that any number of heartbeats can be sent
 * on as one.
 */
public final class Catalog {
  /** An origin at 0.7 may have passed the limit, and its other zones must still be taken. */
  public static final int MAX_ZONES = 2 * ZoneLimit.STATED.most();

  public static final long MAX_NUMBER = 1L << 48;
  private static final int BUCKET_BITS = 7;

  public record Row(Listing listing, long version, long shapeVersion) {}

  /** Listings that are new or differ, and the numbers of those that went. */
  public record Change(List<Listing> listed, List<Long> delisted) {
    public static final Change NONE = new Change(List.of(), List.of());
  }

  private record Stamp(long version, long id) {}

  private final StoredMap<Row> rows;
  private final StoredMap<Long> delisted;
  private final Map<Name, Listing> byApex = new HashMap<>();
  private final NavigableSet<Stamp> byVersion =
      new TreeSet<>(Comparator.comparingLong(Stamp::version).thenComparingLong(Stamp::id));
  private final NavigableMap<Long, Integer> bounds = new TreeMap<>();
  private SortedMap<Long, byte[]> buckets = new TreeMap<>();
  private long reshapedAt;

  public Catalog(Store store, String origin) {
    rows = new StoredMap<>(store, FeedTable.LISTINGS.key(origin), Row.class);
    delisted = new StoredMap<>(store, FeedTable.DELISTED.key(origin), Long.class);
    rows.rows().values().forEach(this::index);
    buckets = bucketsAfter(new Change(all(), List.of()));
  }

  public @Nullable Listing get(long id) {
    Row row = rows.get(id);
    return row == null ? null : row.listing();
  }

  public @Nullable Listing get(Name apex) {
    return byApex.get(apex);
  }

  public List<Listing> all() {
    return rows.rows().values().stream().map(Row::listing).toList();
  }

  /** A live view, only for reading. */
  public NavigableSet<Long> ids() {
    return rows.rows().navigableKeySet();
  }

  public static long bucketStart(long id) {
    return id >> BUCKET_BITS << BUCKET_BITS;
  }

  public int size() {
    return rows.rows().size();
  }

  public long shortestBoundMs() {
    return bounds.isEmpty() ? Long.MAX_VALUE : bounds.firstKey();
  }

  public boolean hasChangedAfter(long version) {
    return (!byVersion.isEmpty() && byVersion.getLast().version() > version)
        || isReshapedAfter(version);
  }

  /** Whether a zone has been added, removed or given another shape since that version. */
  public boolean isReshapedAfter(long version) {
    return reshapedAt > version
        || (!delisted.rows().isEmpty() && !delistedAfter(version).isEmpty());
  }

  public List<Row> changedAfter(long version) {
    return byVersion.tailSet(new Stamp(version, Long.MAX_VALUE), false).stream()
        .map(Stamp::id)
        .sorted()
        .map(id -> requireNonNull(rows.get(id)))
        .toList();
  }

  public List<Long> delistedAfter(long version) {
    return delisted.rows().entrySet().stream()
        .filter(entry -> entry.getValue() > version)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Forgets removals that every subscriber has been sent. */
  public void forgetDelisted(long throughVersion) {
    for (long id : delisted.keys()) {
      if (requireNonNull(delisted.get(id)) <= throughVersion) {
        delisted.remove(id);
      }
    }
  }

  /** The root hash that the list would have after the change. */
  public byte[] rootAfter(Change change) {
    return root(bucketsAfter(change));
  }

  public static byte[] root(SortedMap<Long, byte[]> buckets) {
    ByteWriter out = new ByteWriter();
    buckets.forEach((bucket, hash) -> out.varint(bucket).raw(hash));
    return Sha256.of(out.toBytes());
  }

  public void apply(Change change, long version) {
    buckets = bucketsAfter(change);
    for (long id : change.delisted()) {
      unindex(rows.remove(id));
      delisted.put(id, version);
    }
    for (Listing listing : change.listed()) {
      Row old = rows.get(listing.id());
      unindex(old);
      boolean same = old != null && old.listing().shape().equals(listing.shape());
      Row row = new Row(listing, version, old != null && same ? old.shapeVersion() : version);
      rows.put(listing.id(), row);
      delisted.remove(listing.id());
      index(row);
    }
  }

  public void flush() {
    rows.flush();
    delisted.flush();
  }

  /**
   * The hashes that the root is made of, as they would be after the change. Each covers a run of
   * zone numbers.
   */
  public SortedMap<Long, byte[]> bucketsAfter(Change change) {
    return bucketsAfter(buckets, change);
  }

  /**
   * The buckets after a change, on top of those of an earlier change, which must have touched other
   * buckets.
   */
  public SortedMap<Long, byte[]> bucketsAfter(SortedMap<Long, byte[]> before, Change change) {
    SortedMap<Long, SortedMap<Long, Listing>> touched = new TreeMap<>();
    for (long id : change.delisted()) {
      touched.computeIfAbsent(id >> BUCKET_BITS, this::bucket).remove(id);
    }
    for (Listing listing : change.listed()) {
      touched.computeIfAbsent(listing.id() >> BUCKET_BITS, this::bucket).put(listing.id(), listing);
    }
    SortedMap<Long, byte[]> after = new TreeMap<>(before);
    touched.forEach(
        (bucket, listings) -> {
          ByteWriter out = new ByteWriter();
          for (Listing listing : listings.values()) {
            listing.shape().write(out.varint(listing.id()));
            out.varint(listing.sequence()).varint(listing.confirmedAt() + 1);
          }
          if (listings.isEmpty()) {
            after.remove(bucket);
          } else {
            after.put(bucket, Sha256.of(out.toBytes()));
          }
        });
    return after;
  }

  private SortedMap<Long, Listing> bucket(long bucket) {
    SortedMap<Long, Listing> listings = new TreeMap<>();
    rows.rows()
        .subMap(bucket << BUCKET_BITS, (bucket + 1) << BUCKET_BITS)
        .forEach((id, row) -> listings.put(id, row.listing()));
    return listings;
  }

  private void index(Row row) {
    reshapedAt = Math.max(reshapedAt, row.shapeVersion());
    byApex.put(row.listing().apex(), row.listing());
    byVersion.add(new Stamp(row.version(), row.listing().id()));
    bounds.merge(row.listing().shape().staleAfterMs(), 1, Integer::sum);
  }

  private void unindex(@Nullable Row row) {
    if (row != null) {
      byApex.remove(row.listing().apex(), row.listing());
      byVersion.remove(new Stamp(row.version(), row.listing().id()));
      bounds.computeIfPresent(
          row.listing().shape().staleAfterMs(), (bound, count) -> count == 1 ? null : count - 1);
    }
  }

  /** The listing of a zone that a message names. */
  public Listing require(long id) {
    Listing listing = get(id);
    if (listing == null) {
      throw new MalformedException("zone number " + id + " is not in the list");
    }
    return listing;
  }
}
