package interisland.node.convert;

import interisland.base.codec.ByteReader;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.StoredMap;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/**
 * An early format forgot where a subscriber stood while it opened a session. One that has yet to
 * finish gets a cursor in every zone, which keeps all history until its positions come.
 */
final class PlacesStep implements Step {
  private static final int SUBSCRIBERS = 5;

  @Override
  public void rewrite(Format4 old, Conversion next) {
    for (Page.Row row : old.table(Keyspace.FEED, SUBSCRIBERS)) {
      JsonNode subscriber = Format4.tree(row.value());
      if (subscriber.path("opening").asBoolean(false)
          && subscriber.path("placeless").asBoolean(false)) {
        ByteReader key = new ByteReader(row.key());
        key.skip(Keyspace.TABLE_BYTES);
        keepAllHistory(next.store(), key.text(), key.text());
      }
    }
    SessionsStep.edit(next.store(), SUBSCRIBERS, each -> each.remove("placeless"));
  }

  private static void keepAllHistory(Store store, String origin, String island) {
    var cursors = new StoredMap<>(store, FeedTable.CURSORS.key(origin).text(island), Cursor.class);
    for (long id : new Catalog(store, origin).ids()) {
      if (cursors.get(id) == null) {
        cursors.put(id, new Cursor(Cursor.Spot.at(Cursor.NONE), 0, 0, new TreeMap<>(), false));
      }
    }
    cursors.flush();
  }
}
