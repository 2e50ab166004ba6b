package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An island has forgotten some of its past, and has not been restored. */
class RollbackTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneThatItsOriginHasForgottenStaysUntilTheAdoption(boolean numberUsedAgain) {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna", "earth.", "*.earth.");
    earth.add("late.earth", 3);
    earth.edit("late.earth");
    sea.awaitEqual("late.earth", earth, luna);
    Head held = luna.zone("late.earth").head();

    Island back = sea.rollBack("earth");
    if (numberUsedAgain) {
      back.add("other.earth", 3);
    }
    List<StreamMessage> slow = new ArrayList<>();
    sea.network.lost =
        sent ->
            sent.from().equals("earth")
                && sent.channel() == Transport.Channel.CONTROL
                && slow.add(sent);
    sea.run(130_000);
    sea.network.lost = _ -> false;
    slow.forEach(luna.post::receive);
    sea.run(130_000);
    luna.restart();
    sea.run(130_000);
    assertThat(luna.shows("late.earth", held)).isTrue();
    assertThat(luna.alarms()).singleElement().asString().startsWith("forked-history earth");
    assertThat(luna.feeds.adoptionLoss("earth").zones()).hasSize(1);

    luna.order(new FeedCommand.Adopt("earth"));
    back.edit("earth");
    sea.awaitEqual("earth", back, luna);
    sea.run(70_000);
    assertThat(luna.zone("late.earth")).isNull();
    assertThat(luna.alarms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOtherZonesGoOnBesideAForgottenOne(boolean addedAgain) {
    Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
    Island earth = sea.found("earth");
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", "earth.", "*.earth.");
    earth.add("late.earth", 3);
    sea.awaitEqual("late.earth", earth, hub, ceres);
    Head held = ceres.zone("late.earth").head();
    Island back = sea.rollBack("earth");
    sea.run(130_000);

    back.add("other.earth", 4);
    if (addedAgain) {
      back.add("late.earth", 5);
    }
    back.edit("earth");
    sea.awaitEqual("earth", back, hub, ceres);
    sea.awaitEqual("other.earth", back, hub, ceres);
    back.order(new FeedCommand.Hide(Archipelago.patterns("other.earth.")));
    sea.run(70_000);

    for (Island island : List.of(hub, ceres)) {
      assertThat(island.zone("other.earth")).isNull();
      assertThat(island.shows("late.earth", held)).isTrue();
      assertThat(island.ageMs("late.earth")).isGreaterThan(200_000);
      assertThat(island.alarms())
          .singleElement()
          .asString()
          .contains("forked-history", "late.earth");
      assertThat(island.feeds.adoptionLoss("earth").zones()).hasSize(1);
      island.order(new FeedCommand.Adopt("earth"));
    }
    sea.run(70_000);
    if (addedAgain) {
      back.edit("late.earth");
      sea.awaitEqual("late.earth", back, hub, ceres);
    } else {
      assertThat(ceres.zone("late.earth")).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void aHubGivesANewSubscriberNoCopyOfAForkedZone(int format) {
    Archipelago sea = new Archipelago("earth-hub", "hub-vesta", "hub-ceres");
    Island earth = sea.found("earth", format);
    Island hub = sea.found("hub", format, "earth.");
    Island vesta = sea.found("vesta", format, "earth.");
    Island ceres = sea.found("ceres", format);
    earth.edit("earth", 3, 1, 1);
    sea.awaitEqual("earth", earth, hub, vesta);
    Island back = sea.rollBack("earth");
    back.edit("earth", 5, 1, 2);
    sea.run(200_000);
    assertThat(hub.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));

    ceres.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.run(200_000);
    assertThat(ceres.zone("earth").whole()).isFalse();

    hub.order(new FeedCommand.Adopt("earth"));
    sea.awaitEqual("earth", back, hub, ceres);
  }

  @Test
  void anIslandThatWasFormedAgainWithholdsAKeptCopyUntilItIsCurrent() {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth", "luna.");
    sea.awaitEqual("earth", earth, sea.found("luna", "earth."));
    earth.edit("earth", 20, 20, 250);
    sea.run(70_000);
    sea.network.bytesPerSecond = 10_000;

    Island luna = sea.found("luna", "earth.");
    List<Long> shown = new ArrayList<>();
    sea.scheduler.runUntil(
        () -> {
          Zone zone = luna.zone("earth");
          return zone != null
              && zone.whole()
              && !zone.info().withheld()
              && shown.add(zone.head().sequence());
        },
        200_000);

    assertThat(shown).containsExactly(20L);
  }
}
