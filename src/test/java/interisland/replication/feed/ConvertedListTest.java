package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.federation.Excerpt;
import interisland.federation.Federation;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.FeedTable;
import interisland.zone.lookup.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A list of 0.4 has no deeds, so it lacks the cuts of other islands' suffixes. */
class ConvertedListTest {
  /** A hub that was converted passes such a list on. */
  @Test
  void aSiteDeniesNothingByIt() {
    Archipelago sea = new Archipelago("earth-luna", "earth-mars");
    Federation excerpt =
        sea.federation.withExcerpt(new Excerpt("mars", List.of(Name.of("earth."))));
    sea.federation = sea.giving("farm.earth.", "luna");
    Island earth = sea.found("earth");
    sea.couriers.holdUp("mars");
    sea.federation = excerpt;
    Asker mars = new Asker(sea, "mars", "earth.");
    sea.awaitEqual("earth.", earth, mars.island);
    sea.network.open = (_, _) -> false;
    var replica = mars.island.replica;
    replica.entry(
        () -> replica.state.store().delete(FeedTable.LISTED_DEEDS.key("earth").toBytes()));
    mars.island.restart();
    mars.island.order(new FeedCommand.Heartbeat());

    assertThat(mars.status("www.farm.earth.")).isEqualTo(Answer.Status.MISS);
  }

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
