package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Head;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EpochTest {
  private final Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
  private final Island earth = sea.found("earth");
  private final Island hub = sea.found("hub", "earth.");
  private final Island ceres = sea.found("ceres", "earth.");

  @BeforeEach
  void fill() {
    earth.edit("earth", 3, 1, 1);
    sea.awaitEqual("earth", earth, hub, ceres);
  }

  @Test
  void aRestoredOriginWaitsForEachIslandsOperator() {
    earth.restore();
    adoptInTurn(earth);
  }

  @Test
  void soDoesOneRebuiltFromNothing() {
    Island rebuilt = rebuildEarth();
    rebuilt.edit("earth", 3, 1, 1);
    adoptInTurn(rebuilt);
  }

  @Test
  void aRebuiltOriginsOlderSerialIsNotShownThoughItIsAdopted() {
    Island rebuilt = rebuildEarth();
    rebuilt.replica.entry(() -> rebuilt.feeds.keepSerials(Set.of(Name.of("earth"))));
    sea.run(200_000);
    hub.order(new FeedCommand.Adopt("earth"));
    sea.run(200_000);
    hub.restart();
    assertThat(hub.zone("earth").head()).isEqualTo(rebuilt.zone("earth").head());
    assertThat(hub.zone("earth").info().withheld()).isTrue();
    assertThat(hub.alarms()).singleElement().asString().startsWith("older-serial earth");
    rebuilt.edit("earth", 4, 1, 1);
    sea.awaitEqual("earth", rebuilt, hub);
    assertThat(hub.alarms()).isEmpty();
  }

  @Test
  void theShorterSideOfAForkIsNotShownThoughItIsAdopted() {
    Archipelago pair = new Archipelago("earth-luna");
    Island origin = pair.found("earth");
    Island luna = pair.found("luna", "earth.");
    pair.awaitEqual("earth", origin, luna);
    luna.edit("earth", 5, 1, 1);
    origin.edit("earth", 2, 1, 1);
    pair.run(300_000);
    assertThat(origin.alarms()).singleElement().asString().startsWith("rolled-back luna");
    luna.order(new FeedCommand.Adopt("earth"));
    pair.run(200_000);
    assertThat(luna.zone("earth").head()).isEqualTo(origin.zone("earth").head());
    assertThat(luna.zone("earth").info().withheld()).isTrue();
    origin.edit("earth", 4, 1, 1);
    pair.awaitEqual("earth", origin, luna);
  }

  /** As with --rebuilt, but with a leap that is too short. */
  private Island rebuildEarth() {
    Island rebuilt = sea.found("earth");
    rebuilt.replica.entry(rebuilt.feeds::restored);
    return rebuilt;
  }

  private void adoptInTurn(Island origin) {
    Head before = hub.zone("earth").head();
    for (Island island : List.of(hub, ceres)) {
      sea.run(200_000);
      assertThat(island.shows("earth", before)).isTrue();
      assertThat(island.ageMs("earth")).isGreaterThan(200_000);
      assertThat(island.alarms()).singleElement().asString().startsWith("new-epoch earth");
      assertThat(island.feeds.accepts("earth", 2)).isFalse();
      island.order(new FeedCommand.Adopt("earth"));
      origin.edit("earth");
      sea.awaitEqual("earth", origin, island);
      sea.run(2000);
      assertThat(island.alarms()).isEmpty();
      assertThat(island.feeds.accepts("earth", 2)).isTrue();
    }
  }

  @Test
  void aRestoredIslandWithholdsItsReplicasUntilTheyAreKnownCurrent() {
    sea.network.open = (from, to) -> false;
    earth.edit("earth", 3, 1, 1);
    sea.run(1000);
    ceres.restore();
    assertThat(ceres.zone("earth").info().withheld()).isTrue();
    sea.network.open = (from, to) -> !from.equals("earth");
    sea.run(100_000);
    assertThat(ceres.zone("earth").info().withheld())
        .as("the hub's word is from before the restore")
        .isTrue();
    sea.network.open = (from, to) -> true;
    assertThat(sea.scheduler.runUntil(() -> !ceres.zone("earth").info().withheld(), 70_000))
        .isTrue();
    assertThat(ceres.zone("earth").head()).isEqualTo(earth.zone("earth").head());
  }

  @Test
  void aRebuiltHubSubscribesAgainAndServesThoseBehindIt() {
    Island rebuilt = sea.found("hub");
    earth.edit("earth", 3, 1, 1);
    sea.awaitEqual("earth", earth, rebuilt, ceres);
    earth.edit("earth");
    sea.awaitEqual("earth", earth, rebuilt, ceres);
    assertThat(ceres.alarms()).isEmpty();
  }

  @Test
  void aForkedReplicaIsServedAndAgesUntilTheOperatorAdopts() {
    ceres.edit("earth", 2, 1, 1);
    Head forked = ceres.zone("earth").head();
    earth.edit("earth", 5, 1, 1);
    sea.run(300_000);
    assertThat(ceres.shows("earth", forked)).isTrue();
    assertThat(ceres.ageMs("earth")).isGreaterThan(250_000);
    assertThat(ceres.alarms()).singleElement().asString().startsWith("forked-history earth");
    ceres.order(new FeedCommand.Adopt("earth"));
    sea.awaitEqual("earth", earth, ceres);
    sea.run(2000);
    assertThat(ceres.alarms()).isEmpty();
    assertThatThrownBy(() -> ceres.order(new FeedCommand.Adopt("earth")))
        .hasMessageContaining("no new epoch");
  }
}
