package interisland.replication.feed.model;

import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.Listing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bulletin's entries, ordered so that any range of zone numbers can be compared with the list
 * that is held. Any thread may build one.
 */
public final class ToldList {
  /** About 30 ms of work, if all the zones are new. */
  public static final int ZONES_A_SLICE = 1024;

  /** Past every zone's number. */
  public static final long END = Long.MAX_VALUE;

  public final FeedMessage.Bulletin bulletin;
  private final NavigableMap<Long, FeedMessage.Entry> entries = new TreeMap<>();
  private final NavigableSet<Long> delisted;

  /** The entries that have their shapes. */
  private final Map<Name, Listing> byApex = new HashMap<>();

  public ToldList(FeedMessage.Bulletin bulletin) {
    this.bulletin = bulletin;
    bulletin.entries().forEach(entry -> entries.put(entry.id(), entry));
    delisted = new TreeSet<>(bulletin.delisted());
    for (FeedMessage.Entry entry : entries.values()) {
      Listing.Shape shape = entry.shape();
      if (shape != null) {
        byApex.putIfAbsent(
            shape.apex(), new Listing(entry.id(), shape, entry.sequence(), entry.confirmedAt()));
      }
    }
  }

  public @Nullable Listing get(Name apex) {
    return byApex.get(apex);
  }

  /** Whether the list has a zone at the apex, and not just a mark. */
  public boolean hasZone(Name apex) {
    Listing listing = byApex.get(apex);
    return listing != null && !listing.hasMoved();
  }

  /** Where the slice that starts here ends. No bucket of the root is split between two. */
  public long sliceEnd(Catalog catalog, long from) {
    return Stream.of(entries.navigableKeySet(), bulletin.complete() ? catalog.ids() : delisted)
        .flatMap(
            ids ->
                Stream.iterate(ids.ceiling(from), Objects::nonNull, ids::higher)
                    .skip(ZONES_A_SLICE)
                    .limit(1))
        .mapToLong(Catalog::bucketStart)
        .min()
        .orElse(END);
  }

  public List<Listing> listings(Catalog catalog, long from, long to) {
    List<Listing> listings = new ArrayList<>();
    for (FeedMessage.Entry entry : entries.subMap(from, to).values()) {
      Listing.Shape shape =
          entry.shape() != null ? entry.shape() : catalog.require(entry.id()).shape();
      listings.add(new Listing(entry.id(), shape, entry.sequence(), entry.confirmedAt()));
    }
    return listings;
  }

  /** What the bulletin changes of the feed's list, from one zone number up to another. */
  public Catalog.Change change(Feed feed, long from, long to) {
    boolean sameEpoch = bulletin.beat().epoch() == feed.epoch();
    Stream<Long> leaving =
        (bulletin.complete() ? feed.catalog.ids() : delisted).subSet(from, to).stream();
    return new Catalog.Change(
        listings(feed.catalog, from, to).stream()
            .filter(each -> !sameEpoch || !each.equals(feed.catalog.get(each.id())))
            .toList(),
        leaving.filter(id -> !entries.containsKey(id) && feed.catalog.get(id) != null).toList());
  }

  /**
   * Throws if a listing's apex would have another number too. The list must not have changed yet.
   */
  public void requireUnique(Catalog catalog, Listing listing) {
    Listing told = byApex.get(listing.apex());
    Listing held = catalog.get(listing.apex());
    if ((told != null && told.id() != listing.id())
        || (held != null && held.id() != listing.id() && keeps(held))) {
      throw new MalformedException("the list has " + listing.apex() + " twice");
    }
  }

  private boolean keeps(Listing held) {
    FeedMessage.Entry entry = entries.get(held.id());
    if (entry == null) {
      return !bulletin.complete() && !delisted.contains(held.id());
    }
    return entry.shape() == null || entry.shape().apex().equals(held.apex());
  }
}
