package interisland.replication.feed.registry;

import interisland.base.codec.Cbor;
import interisland.base.codec.Sha256;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.feed.wire.FeedTable;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The islands that a hub was serving a zone to, whenever that zone left its origin's list. The
 * state loop owns it.
 */
public record FormerHolders(Store store, String origin) {
  private record Row(SortedSet<String> islands) {}

  void add(Name apex, Set<String> holders) {
    if (!holders.isEmpty()) {
      SortedSet<String> all = of(apex);
      all.addAll(holders);
      store.put(key(apex), Cbor.encode(new Row(all)));
    }
  }

  public SortedSet<String> of(Name apex) {
    byte[] row = store.get(key(apex));
    return row == null ? new TreeSet<>() : Cbor.decode(row, Row.class).islands();
  }

  /** A hash, as the zone may have left because it was hidden. */
  private byte[] key(Name apex) {
    return FeedTable.FORMER_HOLDERS.key(origin).raw(Sha256.of(apex.wire())).toBytes();
  }
}
