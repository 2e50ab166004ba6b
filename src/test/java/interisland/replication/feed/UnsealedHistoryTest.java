package interisland.replication.feed;

import interisland.base.codec.Cbor;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.model.Holding;
import interisland.replication.feed.wire.FeedTable;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A hub's history can be older than its copy, and it then has no seals for that part. */
class UnsealedHistoryTest {
  @Test
  void aSubscriberThatStandsInItIsSentACopy() {
    Archipelago sea = new Archipelago("earth-hub", "hub-rover");
    Island earth = sea.found("earth");
    Island hub = sea.found("hub", "earth.");
    Island rover = sea.found("rover", "earth.");
    earth.add("earth", 3);
    sea.awaitEqual("earth", earth, rover);
    sea.network.open = (from, to) -> !from.equals("rover") && !to.equals("rover");
    sea.run(20_000);
    hub.order(new FeedCommand.Dismiss("rover"));
    earth.edit("earth");
    sea.awaitEqual("earth", earth, hub);

    hub.replica.entry(() -> beginAtHead(hub));
    sea.network.open = (_, _) -> true;

    sea.awaitEqual("earth", earth, rover);
  }

  /** As when a zone is listed again under another number, and its copy goes on from the replica. */
  private static void beginAtHead(Island hub) {
    Store store = hub.replica.state.store();
    hub.feeds.flush();
    store.deletePrefix(FeedTable.MARKS.key("earth").toBytes());
    List<Page.Row> holdings = new ArrayList<>();
    Page.walk(store, FeedTable.HOLDINGS.key("earth").toBytes(), holdings::add);
    Holding begun = new Holding(0, List.of(), hub.zone("earth").head().sequence());
    holdings.forEach(row -> store.put(row.key(), Cbor.encode(begun)));
    hub.feeds.reload();
  }
}
