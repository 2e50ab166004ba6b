package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.replication.feed.Archipelago.Island;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** What is right while another island is in format 3, and the open bugs that last so long. */
class OlderIslandsTest {
  @Test
  @KnownBug("hidden-fork-behind-older-hub")
  void aForkedZoneThatItsOriginHidesIsNotShownBehindAnOlderHub() {
    Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
    Island earth = sea.found("earth");
    Island hub = sea.found("hub", 3);
    Island ceres = sea.found("ceres", "earth.");
    earth.edit("earth");
    sea.awaitEqual("earth", earth, hub, ceres);
    Island back = sea.rollBack("earth");
    sea.run(130_000);

    back.order(new FeedCommand.Hide(Archipelago.patterns("earth.")));
    sea.run(130_000);
    assertThat(status(sea, ceres, "host1.earth"))
        .as("hidden-fork-behind-older-hub")
        .isNotEqualTo(Status.OK);
  }

  @Test
  @KnownBug("hidden-moved-to-older-island")
  void aHiddenZoneStaysHiddenWhenAnOlderIslandAddsItFromAFileOfItsOwn() {
    Archipelago sea = new Archipelago("earth-luna", "earth-mars", "luna-mars");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna", 3);
    Island mars = sea.found("mars", "*.earth.");
    earth.order(new FeedCommand.Hide(Archipelago.patterns("medical.earth.")));
    earth.add("medical.earth", 3);
    sea.run(70_000);

    sea.replan(sea.giving("medical.earth", "luna"));
    sea.run(70_000);
    luna.add("medical.earth", 3);
    sea.run(130_000);
    assertThat(status(sea, mars, "host1.medical.earth"))
        .as("hidden-moved-to-older-island")
        .isNotEqualTo(Status.OK);
  }

  @Test
  void aZoneThatItsOriginForgotIsKeptBehindAnOlderHub() {
    assertThat(forget(0)).isEqualTo(Status.OK);
  }

  @Test
  @KnownBug("forgotten_zone_is_dropped_behind_old_hub")
  void soItIsIfItsNumberWasGivenOutAgainAndHasGone() {
    assertThat(forget(1)).as("forgotten_zone_is_dropped_behind_old_hub").isEqualTo(Status.OK);
  }

  @Test
  void oneThatItHidesIsDropped() {
    Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
    Island ceres = holdBehindAnOlderHub(sea);
    sea.islands.get("earth").order(new FeedCommand.Hide(Archipelago.patterns("lost.earth.")));
    sea.run(130_000);
    assertThat(ceres.zone("lost.earth")).isNull();
    assertThat(ceres.alarms()).isEmpty();
  }

  private static Status forget(int zonesAddedAndRemoved) {
    Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
    Island ceres = holdBehindAnOlderHub(sea);
    Island back = sea.rollBack("earth");
    for (int i = 0; i < zonesAddedAndRemoved; i++) {
      back.add("other.earth", 3);
      back.replica.entry(() -> back.remove(Name.of("other.earth")));
    }
    sea.run(260_000);
    return status(sea, ceres, "host1.lost.earth");
  }

  private static Island holdBehindAnOlderHub(Archipelago sea) {
    Island earth = sea.found("earth");
    sea.found("hub", 3);
    Island ceres = sea.found("ceres", "*.earth.");
    earth.add("lost.earth", 3);
    sea.awaitEqual("lost.earth", earth, ceres);
    return ceres;
  }

  private static Status status(Archipelago sea, Island island, String host) {
    return Lookup.answer(island.zones(), Name.of(host), Type.A, sea.now()).status();
  }
}
