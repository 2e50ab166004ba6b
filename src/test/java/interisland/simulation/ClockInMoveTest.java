package interisland.simulation;

import static interisland.simulation.WorldTest.first;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.node.config.Scenario.Noise;
import interisland.origin.zones.OwnZoneCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Claim;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Earth's suffix has gone to Tharsis, whose clock goes wrong before it has added the zone. */
class ClockInMoveTest {
  private static final Name EARTH = Name.of("earth.");

  private final World world =
      new World(
              WorldTest.islands(1, true)
                  .speed(1)
                  .link("earth", "tharsis", Hours.ALWAYS, 64_000, 100, Noise.NONE),
              1)
          .start();

  ClockInMoveTest() {
    world.run(8000);
    Federation old = first(world, "earth").gateway().island().directory().federation();
    List<Party> parties = old.parties().stream().map(ClockInMoveTest::afterTheMove).toList();
    var move = new DirectoryCommand.Replace(new Federation(parties, old.contacts()));
    order("earth", move);
    order("tharsis", move);
  }

  @Test
  void aStepForwardDoesNotEndTheWaitForAZoneThatWasRemoved() {
    order("earth", new OwnZoneCommand.Remove(EARTH));
    assertThat(isAwaited()).isTrue();

    stepForward();
    assertThat(isAwaited()).isTrue();

    world.skip(10 * World.MINUTE);
    world.run(20_000);
    assertThat(isAwaited()).isFalse();
  }

  @Test
  void norDoesAStepThatCameBeforeTheRemoval() {
    stepForward();
    order("earth", new OwnZoneCommand.Remove(EARTH));

    assertThat(isAwaited()).isTrue();
  }

  private static Party afterTheMove(Party party) {
    List<Name> suffixes =
        party.name().equals("earth")
            ? List.of(Name.of("other."))
            : List.of(EARTH, Name.of("tharsis."));
    return new Party(
        party.name(), party.number(), party.kind(), suffixes, party.keys(), party.authority());
  }

  private void stepForward() {
    first(world, "tharsis").clockErrorMs = World.HOUR;
    world.run(20_000);
  }

  private boolean isAwaited() {
    Claim claim = first(world, "tharsis").gateway().fence().latest().zones().claim(EARTH);
    return claim != null && claim.awaited();
  }

  private void order(String island, Command<?> command) {
    world.await(first(world, island).gateway().island().state().propose(command));
    world.run(20_000);
  }
}
