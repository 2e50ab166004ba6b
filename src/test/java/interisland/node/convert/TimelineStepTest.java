package interisland.node.convert;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.node.gateway.Island;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.Prelude;
import interisland.replication.feed.wire.Prelude.Addition;
import interisland.replication.feed.wire.Seal;
import interisland.replication.feed.wire.Stamp;
import interisland.replication.feed.wire.Timeline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class TimelineStepTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"tharsis", "luna"})
  void anIslandThatConvertsApartTakesNoZoneOfItsOriginForForgotten(String name) throws IOException {
    try (Converted earth = Converted.of("earth", folder);
        Converted replica = Converted.of(name, folder)) {
      Timeline.News told = new Timeline(earth.store(), "earth").since(-1);
      Timeline held = new Timeline(replica.store(), "earth");

      assertThat(new Catalog(replica.store(), "earth").ids())
          .isNotEmpty()
          .allMatch(id -> id < held.partsAtZone(told));
      assertThat(held.partsAtZone(told)).isLessThan(Catalog.MAX_NUMBER);
      assertThat(held.prelude().additions()).isNotEmpty().isSubsetOf(told.prelude().additions());
      assertThat(held.doubtsStart(told)).isTrue();
      assertThat(earth.old().table(Keyspace.FEED, 19)).isNotEmpty();
      assertThat(rows(earth, Keyspace.FEED.key(19).toBytes())).isEmpty();
    }
  }

  @Test
  void aNumberThatWasGivenOutAgainBeforeTheSwitchShowsAForgottenZone() throws IOException {
    try (Converted earth = Converted.of("earth", folder);
        Converted replica = Converted.of("tharsis", folder)) {
      Timeline.News told = new Timeline(earth.store(), "earth").since(-1);
      Timeline held = new Timeline(replica.store(), "earth");
      Addition last = held.prelude().additions().getLast();
      List<Addition> otherBranch = new ArrayList<>(told.prelude().additions());
      otherBranch.set(otherBranch.indexOf(last), new Addition(last.firstZone(), last.check() + 1));

      assertThat(held.partsAtZone(told)).isGreaterThan(last.firstZone());
      assertThat(
              held.partsAtZone(
                  new Timeline.News(0, told.runs(), told.end(), new Prelude(otherBranch))))
          .isEqualTo(last.firstZone());
    }
  }

  @Test
  void whatAHubKeepsStillFitsItsOriginsSignatures() throws IOException {
    try (Converted hub = Converted.of("tharsis", folder)) {
      JsonNode beat =
          hub.old().row(FeedTable.FEEDS.key("earth").toBytes()).orElseThrow().path("beat");
      Timeline timeline = new Timeline(hub.store(), "earth");
      byte[] listRoot = new Catalog(hub.store(), "earth").rootAfter(Catalog.Change.NONE);
      assertThat(timeline.rootWith(listRoot, timeline.since(-1)))
          .isEqualTo(beat.path("root").binaryValue());

      Island island = hub.island();
      Context context =
          new Context(
              island.state(),
              island.ledger(),
              island.transport(),
              island.directory(),
              island.suffixes());
      assertThat(rows(hub, FeedTable.SEALS.key("earth").toBytes()))
          .isNotEmpty()
          .allSatisfy(
              row -> {
                Seal.Opened kept = Cbor.decode(row.value(), Seal.Opened.class);
                long epoch = beat.path("epoch").asLong();
                assertThat(kept.seal().stamp()).isEqualTo(Stamp.START);
                assertThat(kept.seal().open(context, "earth", epoch, kept.leaves()))
                    .isEqualTo(kept);
              });
      assertThat(rows(hub, FeedTable.COPIES.key("earth").toBytes()))
          .isNotEmpty()
          .allMatch(row -> Format4.tree(row.value()).has("changed"));
    }
  }

  private static List<Page.Row> rows(Converted made, byte[] prefix) {
    List<Page.Row> rows = new ArrayList<>();
    Page.walk(made.store(), prefix, rows::add);
    return rows;
  }
}
