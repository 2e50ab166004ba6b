package interisland.replication.feed;

import interisland.base.codec.Cbor;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.wire.FeedTable;
import org.junit.jupiter.api.Test;

class EarlierDismissalTest {
  @Test
  void anIslandThatTheLastReleaseDismissedIsTold() {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna", "earth.");
    sea.awaitEqual("earth", earth, luna);
    sea.run(70_000);
    earth.replica.entry(() -> dismissWithNoTrace(earth, "luna"));

    earth.edit("earth");

    sea.awaitEqual("earth", earth, luna);
  }

  private static void dismissWithNoTrace(Island at, String island) {
    var _ = at.feeds.apply(new FeedCommand.Dismiss(island));
    at.feeds.flush();
    byte[] key = FeedTable.SETTINGS.key().toBytes();
    var settings = Cbor.decode(at.replica.state.store().get(key), Registry.Settings.class);
    settings.orphans.clear();
    settings.dismissedAreTold = false;
    at.replica.state.store().put(key, Cbor.encode(settings));
    at.feeds.reload();
  }
}
