package interisland.node.convert;

import interisland.base.codec.ByteReader;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Prelude;
import interisland.replication.feed.wire.Prelude.Addition;
import interisland.replication.feed.wire.Stamp;
import interisland.replication.feed.wire.Timeline;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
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
      begin(
          old, new Timeline(store, origin), Format4.tree(row.value()), origin.equals(old.island()));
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

  /** The additions so far still show which zones an earlier rollback has forgotten. */
  private static void begin(Format4 old, Timeline timeline, ObjectNode feed, boolean own) {
    long nextZone = own ? feed.path("lastZoneId").asLong() + 1 : nextZone(feed);
    long promised = own ? feed.path("beat").path("time").asLong() : 0;
    Stream<Addition> additions =
        own
            ? Stream.concat(
                old.table(Keyspace.FEED, NUMBERINGS).stream()
                    .map(row -> addition(Format4.tree(row.value()))),
                Stream.of(Addition.end(nextZone)))
            : feed.path("numberings").path("batches").valueStream().map(TimelineStep::addition);
    var end = new Timeline.End(0, nextZone);
    timeline.take(
        new Timeline.News(0, List.of(), end, new Prelude(additions.toList())), promised, 0);
    timeline.flush();
  }

  private static Addition addition(JsonNode batch) {
    return new Addition(batch.path("firstId").asLong(0), batch.path("check").asInt(0));
  }
}
