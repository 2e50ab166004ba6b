package interisland.node.convert;

import interisland.base.codec.ByteReader;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Stamp;
import interisland.replication.feed.wire.Timeline;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gives every feed an empty timeline, whose start stands for all that came before. Parties that
 * convert apart therefore agree. An empty timeline and the stamp of its start add nothing to what
 * is signed, so a hub can still pass on the heartbeats, seals and copies that it keeps.
 */
final class TimelineStep implements Step {
  private static final int FEEDS = 1;
  private static final int SEALS = 7;
  private static final int COPIES = 10;
  private static final int NUMBERINGS = 19;

  @Override
  public void rewrite(Format4 old, Conversion next) {
    Store store = next.store();
    store.deletePrefix(Keyspace.FEED.key(NUMBERINGS).toBytes());
    SessionsStep.edit(
        store, SEALS, opened -> opened.withObject("seal").putPOJO("stamp", Stamp.START));
    SessionsStep.edit(store, COPIES, kept -> kept.putPOJO("changed", Stamp.START));
    SessionsStep.edit(store, FEEDS, TimelineStep::dropNumberings);
    for (Page.Row row : old.table(Keyspace.FEED, FEEDS)) {
      ByteReader key = new ByteReader(row.key());
      key.skip(Keyspace.TABLE_BYTES);
      String origin = key.text();
      begin(new Timeline(store, origin), Format4.tree(row.value()), origin.equals(old.island()));
    }
  }

  /** A long list that has begun to take effect keeps the verdict on its zone numbers. */
  private static void dropNumberings(ObjectNode feed) {
    if (feed.has("reusedFrom")) {
      feed.put("forgottenFrom", Math.min(feed.path("reusedFrom").asLong(), nextZone(feed)));
    }
    feed.remove(List.of("nextZoneId", "numberings", "reusedFrom", "forgottenAsked"));
  }

  private static long nextZone(ObjectNode feed) {
    return feed.path("nextZoneId").asLong(Catalog.MAX_NUMBER);
  }

  /** The numbers that were given out still show which zones an earlier rollback has forgotten. */
  private static void begin(Timeline timeline, ObjectNode feed, boolean own) {
    long nextZone = own ? feed.path("lastZoneId").asLong() + 1 : nextZone(feed);
    long promised = own ? feed.path("beat").path("time").asLong() : 0;
    timeline.take(new Timeline.News(0, List.of(), new Timeline.End(0, nextZone)), promised, 0);
    timeline.flush();
  }
}
