package interisland.replication.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.wire.FeedTable;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PublisherTest {
  @Test
  void anEntryThatWasCutShortLeavesNoMarkOnTheZoneList(@TempDir Path folder) {
    Island earth = new Archipelago("earth-mars").found("earth");
    earth.add("vault.earth.", 3);
    var state = earth.replica.state;
    state.checkpoint(folder).run();
    byte[] before = ownFeed(earth);

    // As on a full disk, the entry never finishes, and the node goes back to its checkpoint.
    earth.ledger.remove(Name.of("vault.earth."));
    state.restore(folder, state.position(), state.view().voters());
    earth.replica.entry(() -> {});
    earth.feeds.flush();

    assertThat(ownFeed(earth)).isEqualTo(before);
  }

  private static byte[] ownFeed(Island island) {
    return requireNonNull(island.replica.state.store().get(FeedTable.FEEDS.key("earth").toBytes()));
  }
}
