package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.FeedTable;
import org.junit.jupiter.api.Test;

/** A list of 0.4 has no deeds, so it lacks the cuts of other islands' suffixes. */
class ConvertedListTest {
  @Test
  void itGetsItsDeedsBeforeItIsSent() {
    Archipelago sea = new Archipelago("earth-luna", "earth-mars");
    sea.federation = sea.giving("farm.earth.", "luna");
    Island earth = sea.found("earth");
    earth.replica.entry(
        () -> earth.replica.state.store().delete(FeedTable.LISTED_DEEDS.key("earth").toBytes()));
    earth.restart();

    sea.found("mars", "earth.");
    sea.run(1000);

    assertThat(sea.network.sent)
        .filteredOn(sent -> sent.channel() == Transport.Channel.DELTA)
        .map(sent -> FeedMessage.decode(FeedEnvelope.decode(sent.bytes()).body()))
        .first()
        .isInstanceOfSatisfying(
            FeedMessage.Bulletin.class,
            list ->
                assertThat(list.deeds())
                    .isNotNull()
                    .matches(deeds -> deeds.isAway(Name.of("farm.earth."))));
  }
}
