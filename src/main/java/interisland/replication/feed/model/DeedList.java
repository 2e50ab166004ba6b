package interisland.replication.feed.model;

import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.ListedDeeds;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The deeds that an origin's zone list speaks for. A headquarters lists one for each site, so they
 * have a row of their own, which is written only when they change. The state loop owns it.
 */
public final class DeedList {
  /**
   * The stored form of the list.
   *
   * @param version of the zone list, when the deeds last changed
   * @param changes the version at which each suffix's entry changed, while a subscriber may lack it
   */
  private record Row(ListedDeeds deeds, long version, SortedMap<Name, Long> changes) {}

  private final Store store;
  private final byte[] key;
  private @Nullable Row row;

  DeedList(Store store, String origin) {
    this.store = store;
    key = FeedTable.LISTED_DEEDS.key(origin).toBytes();
    byte[] saved = store.get(key);
    row = saved == null ? null : Cbor.decode(saved, Row.class);
  }

  /**
   * The deeds, or null until a heartbeat has brought them. A list without deeds speaks only for
   * generation 0.
   */
  public @Nullable ListedDeeds get() {
    return row == null ? null : row.deeds;
  }

  /**
   * Takes the deeds of a new version of the list, and says whether they differ.
   *
   * @param sentToAll gives the version that every subscriber has been sent
   */
  boolean take(@Nullable ListedDeeds deeds, long version, LongSupplier sentToAll) {
    if (Objects.equals(deeds, get())) {
      return false;
    }
    if (deeds == null) {
      row = null;
      store.delete(key);
      return true;
    }
    SortedMap<Name, Long> changes = row == null ? new TreeMap<>() : row.changes;
    ListedDeeds.differences(get(), deeds).forEach(suffix -> changes.put(suffix, version));
    long sent = sentToAll.getAsLong();
    changes.values().removeIf(changedAt -> changedAt <= sent);
    row = new Row(deeds, version, changes);
    store.put(key, Cbor.encode(row));
    return true;
  }

  /** What a subscriber with this version of the list lacks of the deeds, or null if nothing. */
  public @Nullable ListedDeeds since(long version) {
    if (row == null || row.version <= version) {
      return null;
    }
    return version == Cursor.NONE
        ? row.deeds
        : row.deeds.changesAt(
            row.changes.entrySet().stream()
                .filter(each -> each.getValue() > version)
                .map(Map.Entry::getKey)
                .toList());
  }
}
