package interisland.replication.feed.registry;

import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.ListedAt;
import interisland.replication.feed.wire.Listing;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The last <em>break</em> in each own zone's history: the listing that an order began, such as
 * adding the zone or publishing it again. A subscriber may skip the serials before it, and no
 * others.
 *
 * <p>Every listing is a break unless the zone has moved here unchanged. So only such a zone has a
 * row, with the break that its papers name. The state loop owns it.
 */
public record Breaks(Store store) {
  /** The breaks of those of these listings that go on from another island's. */
  public SortedMap<Long, ListedAt> of(Feed own, List<Long> ids) {
    SortedMap<Long, ListedAt> breaks = new TreeMap<>();
    ids.forEach(id -> breaks.compute(id, (_, _) -> inherited(own.catalog.require(id).apex())));
    return breaks;
  }

  /** For the papers of a zone that is held under this deed. */
  public ListedAt toHandOver(Feed own, Name apex, Deed held) {
    Listing listing = own.catalog.get(apex);
    long id = listing == null || listing.hasMoved() ? Catalog.MAX_NUMBER : listing.id();
    return Objects.requireNonNullElse(inherited(apex), new ListedAt(held.since(), own.epoch(), id));
  }

  public @Nullable ListedAt inherited(Name apex) {
    byte[] row = store.get(key(apex));
    return row == null ? null : Cbor.decode(row, ListedAt.class);
  }

  public void inherit(Name apex, ListedAt last) {
    store.put(key(apex), Cbor.encode(last));
  }

  /** An order makes the zone's next listing a break. */
  public void ordered(Name apex) {
    if (inherited(apex) != null) {
      store.delete(key(apex));
    }
  }

  private static byte[] key(Name apex) {
    return FeedTable.BREAKS.key().raw(apex.wire()).toBytes();
  }
}
