package interisland.simulation;

import static interisland.simulation.WorldTest.first;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.node.config.Scenario.Noise;
import interisland.origin.zones.OwnZoneCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.ticket.Question;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

class ShorterBoundTest {
  private static final Name EARTH = Name.of("earth.");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aShorterBoundLeavesAtOnceAndHeartbeatsKeepUpWithIt(boolean whole) {
    Blueprint blueprint =
        WorldTest.islands(1, whole)
            .speed(1)
            .link("earth", "tharsis", Hours.ALWAYS, 64_000, 50, Noise.NONE);
    World world = new World(blueprint, 1).start();
    Machine tharsis = first(world, "tharsis");
    world.await(
        tharsis.gateway().desk().issue(TicketHolders.REQUESTERS.getFirst(), EARTH, Type.NS, false));
    world.run(10_000);

    world.await(
        first(world, "earth")
            .gateway()
            .island()
            .state()
            .propose(new OwnZoneCommand.SetBound(EARTH, 8000)));
    world.run(15_000);
    assertThat(isStale(tharsis)).isFalse();
    world.space.cutOff("tharsis", true);
    world.run(15_000);
    assertThat(isStale(tharsis)).isTrue();
  }

  private static boolean isStale(Machine machine) {
    var zones = machine.gateway().fence().latest().zones();
    return Hosts.lookUp(machine, zones, new Question(EARTH, Type.NS, false)).stale();
  }
}
