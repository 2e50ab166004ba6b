package interisland.simulation;

import static interisland.simulation.WorldTest.byRelay;
import static interisland.simulation.WorldTest.first;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.ScriptedDialer;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** Earth is a way out whose resolver fails, and whose clocks go wrong. */
class ClockAtWayOutTest {
  private static final Name APEX = Name.of("out.earth.");

  private final World world = new World(byRelay(3, true), 1);
  private final List<Machine> earth = world.site("earth").machines();

  ClockAtWayOutTest() {
    ScriptedDialer dialer = new ScriptedDialer();
    dialer.script = request -> List.of(ScriptedDialer.reply(request, Rcode.SERVFAIL, List.of()));
    world.starting = machine -> machine.gateway().callOut(dialer);
    world.start().run(8000);
    var way = new WayOut(APEX, Servers.RESOLVER, 2 * World.DAY, 60, 100, List.of(Type.AAAA));
    var state = first(world, "earth").gateway().island().state();
    world.await(state.propose(new OutsideCommand.Open(way)));
    world.run(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clocksThatAreAheadGiveUpNoName(boolean restart) {
    String ticket = failingTicket();

    earth.forEach(machine -> machine.clockErrorMs = 3 * World.DAY);
    if (restart) {
      restart();
    }
    world.run(20_000);

    assertThat(isRefused(ticket)).isFalse();
  }

  @Test
  void theTwoDaysOutlastARestartAndASlowClock() {
    String ticket = failingTicket();
    world.skip(World.DAY);
    world.run(5000);
    restart();
    world.run(10_000);
    assertThat(isRefused(ticket)).isFalse();

    earth.forEach(machine -> machine.clockErrorMs = -3 * World.DAY);
    world.skip(World.DAY + World.HOUR);
    world.run(10_000);

    assertThat(isRefused(ticket)).isTrue();
  }

  @Test
  void aZoneIsStaleAfterAnOutageThatTheClocksHideUntilItIsConfirmedAgain() {
    earth.forEach(machine -> machine.clockErrorMs = -400 * World.DAY);
    restart();
    var state = earth.getFirst().gateway().island().state();
    BooleanSupplier stale =
        () -> {
          var zones = state.view().zones();
          var zone = zones.get(APEX);
          return zone != null && zones.isStale(zone, state.clock().now());
        };

    assertThat(world.runUntil(stale, 10_000)).isTrue();
    assertThat(world.runUntil(() -> !stale.getAsBoolean(), 5000)).isTrue();
  }

  @Test
  void aLeaderWhoseClockIsInDoubtConfirmsNothing() {
    Machine fast = earth.getFirst();
    fast.clockErrorMs = 3 * World.DAY;
    for (int restarts = 0; restarts == 0 || !leads(fast); restarts++) {
      assertThat(restarts).isLessThan(30);
      restart();
      assertThat(world.runUntil(() -> world.site("earth").leader().isPresent(), 10_000)).isTrue();
    }

    for (int i = 0; i < 100; i++) {
      world.run(100);
      assertThat(confirmedAt(fast)).isLessThan(world.now() + World.MINUTE);
    }
    long islandsTime = fast.gateway().island().state().clock().now();
    assertThat(confirmedAt(fast)).isBetween(islandsTime - 2 * World.MINUTE, islandsTime);
  }

  private boolean leads(Machine machine) {
    return world.site("earth").leader().filter(machine::equals).isPresent();
  }

  private static long confirmedAt(Machine machine) {
    var zone = machine.gateway().island().state().view().zones().get(APEX);
    return requireNonNull(zone).info().confirmedAt();
  }

  private void restart() {
    earth.forEach(Machine::kill);
    earth.forEach(Machine::start);
  }

  private String failingTicket() {
    var desk = first(world, "earth").gateway().desk();
    Name name = Name.of("new.out.earth.");
    String id =
        world.await(desk.issue(TicketHolders.REQUESTERS.getFirst(), name, Type.A, false)).id();
    world.run(3000);
    return id;
  }

  private boolean isRefused(String ticket) {
    var counter = first(world, "earth").gateway().counter();
    return world.await(counter.ticket(ticket)).slips().getFirst().homeless();
  }
}
