package interisland.simulation;

import static interisland.simulation.World.DAY;
import static interisland.simulation.World.MINUTE;
import static interisland.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.ScriptedDialer;
import interisland.external.xfr.Server;
import interisland.node.config.Scenario;
import interisland.node.gateway.Island;
import interisland.ticket.TicketCommand;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/**
 * Earth has the resolvers, and a rover behind a hub has preloaded names. They are answered at every
 * moment of a change of resolvers, so the links may be cut at any.
 */
class ChangedZonesTest {
  private static final List<String> ISLANDS = List.of("earth", "hub", "rover");
  private static final Name COM = Name.of("com.");
  private static final List<Name> NAMES =
      IntStream.range(0, 1200).mapToObj(i -> Name.of("www.shop" + i + ".com.")).toList();

  private final World world;
  private final ScriptedDialer dialer = new ScriptedDialer();

  ChangedZonesTest() {
    Blueprint blueprint = new Blueprint();
    for (String name : ISLANDS) {
      List<Name> suffixes =
          name.equals("earth") ? List.of(Name.of(name), Name.ROOT) : List.of(Name.of(name));
      blueprint.island(new Blueprint.Island(name, 1, suffixes, List.of(), List.of(), false));
    }
    blueprint.link("earth", "hub", Blueprint.Hours.ALWAYS, 32_000, 50, Scenario.Noise.NONE);
    blueprint.link("hub", "rover", Blueprint.Hours.ALWAYS, 32_000, 50, Scenario.Noise.NONE);
    world = new World(blueprint, 1);
    resolveTo("192.0.2.1");
    world.starting =
        machine -> {
          machine.gateway().callOut(dialer);
          machine.gateway().island().partials().sources().trust(Set.of("hub"));
        };
    world.start();
  }

  @ParameterizedTest
  @CsvSource({
    "+., +com., false",
    "+., +com., true",
    "+. +com., -com., false",
    "+. +com., -com., true",
    "+., +com. -., false",
    "+., +com. -com., false"
  })
  void everyNameIsAnsweredThroughout(String before, String change, boolean inBlackout) {
    give(before);
    preload();
    dialer.script = _ -> List.of();
    world.space.cutOff("earth", inBlackout);

    give(change);
    watch(20 * SECOND);
    world.space.cutOff("earth", false);
    watch(2 * MINUTE);

    Name home = zones("earth").enclosing(NAMES.getFirst()).apex();
    for (String island : ISLANDS) {
      assertThat(zones(island).formers()).isEmpty();
      assertThat(NAMES).allMatch(name -> zones(island).get(home).verdict(name) != null);
    }
    resolveTo("192.0.2.2");
    await(
        () ->
            NAMES.stream()
                .allMatch(
                    name -> lookUp("rover", name).records().toString().contains("192.0.2.2")));
  }

  @ParameterizedTest
  @CsvSource({"+., +com.", "+. +com., -com."})
  void theyAreNotCountedTwiceAgainstALimit(String before, String change) {
    give(before);
    preload();
    order("rover", new TicketCommand.SetNameLimit(NAMES.size() * 3L / 2));

    give(change);

    watch(2 * MINUTE);
  }

  @Test
  void aRemovedResolversNamesOutlastRestartsAndAgeInABlackout() {
    give("+. +com.");
    preload();
    give("-com.");
    await(() -> zones("hub").former(COM) != null);
    world.space.cutOff("earth", true);

    Machine hub = machine("hub");
    hub.kill();
    hub.start();
    await(hub::serves);
    world.skip(40 * DAY);
    watch(10 * SECOND);

    assertThat(zones("hub").former(COM)).isNotNull();
    assertThat(NAMES).allMatch(name -> lookUp("hub", name).stale());
  }

  @Test
  void withNoOtherResolverTheNamesGo() {
    give("+com.");
    preload();
    give("-com.");
    await(
        () ->
            ISLANDS.stream()
                .allMatch(
                    island -> zones(island).formers().isEmpty() && zones(island).get(COM) == null));
  }

  @Test
  void anotherResolversDenialIsNotHandedOver() {
    dialer.script = request -> List.of(ScriptedDialer.reply(request, Rcode.NXDOMAIN, List.of()));
    give("+.");
    preload();
    dialer.script = _ -> List.of();

    order("earth", open(COM, Servers.INTERNET));
    world.run(10 * SECOND);

    assertThat(NAMES).allMatch(name -> lookUp("earth", name).status() == Answer.Status.MISS);
  }

  private void watch(long millis) {
    for (long end = world.millis() + millis; world.millis() < end; world.run(200)) {
      for (String island : ISLANDS) {
        assertThat(missed(island)).as("missed at %s", island).isZero();
      }
    }
  }

  private long missed(String island) {
    Zones zones = zones(island);
    return NAMES.stream()
        .filter(
            name -> Lookup.answer(zones, name, Type.A, world.now()).status() == Answer.Status.MISS)
        .count();
  }

  private void preload() {
    world.run(5 * SECOND);
    order("rover", new OutsideCommand.Preload(NAMES, true));
    await(() -> missed("rover") == 0);
    world.run(10 * SECOND);
  }

  /** Each order is + or - and an apex. */
  private void give(String orders) {
    for (String each : orders.split(" ", -1)) {
      Name apex = Name.of(each.substring(1));
      order(
          "earth",
          each.startsWith("+") ? open(apex, Servers.RESOLVER) : new OutsideCommand.Close(apex));
    }
  }

  private static OutsideCommand open(Name apex, Server resolver) {
    return new OutsideCommand.Open(new WayOut(apex, resolver, 30 * DAY, 60, 9999, List.of()));
  }

  private void resolveTo(String address) {
    dialer.script = request -> List.of(Servers.address(request, address));
  }

  private Answer lookUp(String island, Name name) {
    return Lookup.answer(zones(island), name, Type.A, world.now());
  }

  private Zones zones(String island) {
    return island(island).state().view().zones();
  }

  private void await(BooleanSupplier condition) {
    for (int second = 0; second < 600 && !condition.getAsBoolean(); second++) {
      world.run(SECOND);
    }
    assertThat(condition.getAsBoolean()).isTrue();
  }

  private void order(String island, Command<?> command) {
    world.await(island(island).state().propose(command));
  }

  private Island island(String name) {
    return machine(name).gateway().island();
  }

  private Machine machine(String island) {
    Site site = world.site(island);
    world.runUntil(() -> site.leader().filter(Machine::serves).isPresent(), 30 * SECOND);
    return site.leader().orElseThrow();
  }
}
