package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Federation;
import interisland.federation.plan.Contact;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.replication.feed.FeedCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Zone;
import interisland.zone.file.ZoneFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Earth's backup names Ceres as a subscriber, which now follows Earth only through the hub. */
class WitnessBehindHubTest {
  private final World world =
      new World(
              new Blueprint()
                  .island(island("earth"))
                  .island(island("hub"))
                  .link("earth", "hub", Hours.ALWAYS, 2_000_000, 100, Noise.NONE)
                  .island(island("ceres", "earth."))
                  .link("hub", "ceres", Hours.ALWAYS, 2_000_000, 100, Noise.NONE)
                  .link("earth", "ceres", Hours.ALWAYS, 2_000_000, 100, Noise.NONE),
              1)
          .start();

  @Test
  void aRestoredOriginHearsAWitnessThatIsBehindANewHub() {
    restoreBehindTheHub(backUp());
    reconnect();
  }

  @Test
  void itHidesWhatTheWitnessKnowsToBeHidden() {
    Path backup = backUp();
    order("earth", new FeedCommand.Hide(List.of(ZonePattern.of("vault.earth."))));
    world.run(10_000);
    restoreBehindTheHub(backup);
    order("earth", new FeedCommand.Hide(List.of(ZonePattern.of("later.earth."))));
    reconnect();
    assertThat(machine("earth").gateway().island().feeds().status().hidden())
        .containsExactlyInAnyOrder(ZonePattern.of("vault.earth."), ZonePattern.of("later.earth."));
  }

  /** The note of the first restore waits at the hub, and reaches Ceres while Earth is lost. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soItDoesAfterRestoresThatHidOtherZones(int restores) {
    Path backup = backUp();
    order("earth", new FeedCommand.Hide(List.of(ZonePattern.of("vault.earth."))));
    world.run(10_000);
    List<ZonePattern> hidden = new ArrayList<>(List.of(ZonePattern.of("vault.earth.")));
    for (int i = 0; i < restores; i++) {
      restoreBehindTheHub(backup);
      hidden.add(ZonePattern.of("later" + i + ".earth."));
      order("earth", new FeedCommand.Hide(List.of(hidden.getLast())));
      world.space.cutOff("ceres", true);
      world.space.cutOff("earth", false);
      world.run(600_000);
      world.space.cutOff("earth", true);
      world.space.cutOff("ceres", false);
      world.run(600_000);
    }
    restoreBehindTheHub(backup);
    reconnect();
    assertThat(machine("earth").gateway().island().feeds().status().hidden())
        .containsExactlyInAnyOrderElementsOf(hidden);
  }

  @Test
  void theHubDoesNotStandInForIt() {
    restoreBehindTheHub(backUp());
    world.space.cutOff("ceres", true);
    world.space.cutOff("earth", false);
    world.run(600_000);
    assertThat(isInDoubt()).isTrue();
  }

  private Path backUp() {
    world.run(10_000);
    try (var pinned = world.await(machine("earth").gateway().cluster().pinCheckpoint())) {
      return Operator.copy(pinned.folder());
    }
  }

  private void restoreBehindTheHub(Path backup) {
    machine("earth").kill();
    List<Contact> indirect =
        world.federation().contacts().stream()
            .filter(contact -> contact.from().equals("hub") || contact.to().equals("hub"))
            .toList();
    world.space.cutOff("earth", true);
    world.site("earth").restore(backup, world.site("earth").machines(), 1000);
    world.run(40_000);
    for (String island : List.of("earth", "hub", "ceres")) {
      order(
          island,
          new DirectoryCommand.Replace(new Federation(world.federation().parties(), indirect)));
    }
    world.run(10_000);
  }

  private void reconnect() {
    world.space.cutOff("earth", false);
    world.run(600_000);
    assertThat(isInDoubt()).isFalse();
  }

  private boolean isInDoubt() {
    return machine("earth").alarms().active().stream()
        .anyMatch(alarm -> alarm.kind().equals("hiding-unknown"));
  }

  private void order(String island, Command<?> command) {
    world.await(machine(island).gateway().island().state().propose(command));
  }

  private Machine machine(String island) {
    return world.site(island).machines().getFirst();
  }

  private static Blueprint.Island island(String name, String... replicate) {
    Zone zone =
        ZoneFiles.parse(
            "$ORIGIN %s.\n$TTL 60\n@ SOA ns root 1 60 60 60 60\n@ NS ns.test.\nwww A 10.0.0.1\n"
                .formatted(name),
            "zone");
    return new Blueprint.Island(
        name,
        1,
        List.of(Name.of(name + ".")),
        List.of(new OwnZone(zone, World.DAY)),
        Stream.of(replicate).map(ZonePattern::of).toList(),
        true);
  }
}
