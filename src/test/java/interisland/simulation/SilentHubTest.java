package interisland.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.node.gateway.Island;
import interisland.origin.update.Transaction;
import interisland.replication.feed.FeedStatus;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An outpost has Earth's feed from a hub, and a slower way to Earth through a relay. */
class SilentHubTest {
  private static final Name EARTH = Name.of("earth.");
  private static final int SPEED = 600;

  private final World world = new World(blueprint(), 1).start();

  private static Blueprint blueprint() {
    Zone zone =
        ZoneFiles.parse(
            "earth. 300 IN SOA ns.earth. root.earth. 1 60 60 60 60\nearth. 300 IN NS ns.earth.\n",
            "earth");
    List<ZonePattern> follow = List.of(ZonePattern.of("earth."));
    var always = Blueprint.Hours.ALWAYS;
    return new Blueprint()
        .speed(SPEED)
        .island(
            new Blueprint.Island(
                "earth", 1, List.of(EARTH), List.of(new OwnZone(zone, World.DAY)), List.of(), true))
        .island(new Blueprint.Island("hub", 1, List.of(Name.of("hub.")), List.of(), follow, true))
        .island(
            new Blueprint.Island(
                "outpost", 3, List.of(Name.of("outpost.")), List.of(), follow, true))
        .relay("spare")
        .link("earth", "hub", always, 64_000, 4 * World.MINUTE, Noise.NONE)
        .link("hub", "outpost", always, 64_000, 10, Noise.NONE)
        .link("earth", "spare", always, 64_000, 9 * World.MINUTE, Noise.NONE)
        .link("spare", "outpost", always, 64_000, 10, Noise.NONE);
  }

  @Test
  void aSilentHubIsGoneRoundUntilItAnswersAgain() {
    world.space().cutOff("hub", true);
    add("first");
    runHours(5);
    assertThat(sequence("outpost")).isZero();
    runHours(5);
    assertThat(upstream()).isEqualTo("earth");
    assertThat(sequence("outpost")).isEqualTo(1);

    world.space().cutOff("hub", false);
    add("second");
    runHours(8);
    assertThat(upstream()).isEqualTo("hub");
    add("third");
    runHours(2);
    assertThat(List.of(sequence("hub"), sequence("outpost"))).containsOnly(3L);
    assertThat(island("earth").feeds().status().subscribers())
        .extracting(FeedStatus.Downstream::island)
        .containsExactly("hub");
    assertThat(world.machines().flatMap(machine -> machine.alarms().active().stream())).isEmpty();
  }

  @Test
  void aSilentOriginLeavesTheHubInPlace() {
    world.space().cutOff("earth", true);
    runHours(24);
    assertThat(upstream()).isEqualTo("hub");
  }

  private void add(String label) {
    Rr added = RecordText.parse(label + ".earth. 300 IN A 10.0.0.1");
    var update = List.of(new Transaction(EARTH, List.of(), List.of(added)));
    world.await(world.site("earth").machines().getFirst().gateway().updater().apply(update));
  }

  private void runHours(int hours) {
    world.run(hours * World.HOUR / SPEED);
  }

  private Island island(String name) {
    return world.site(name).machines().getFirst().gateway().island();
  }

  private long sequence(String name) {
    return requireNonNull(island(name).state().view().zones().get(EARTH)).head().sequence();
  }

  private String upstream() {
    return island("outpost").feeds().status().origins().getFirst().upstream();
  }
}
