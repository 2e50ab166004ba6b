package interisland.simulation;

import static interisland.simulation.World.DAY;
import static interisland.simulation.World.MINUTE;
import static interisland.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.ScriptedDialer;
import interisland.node.config.Scenario;
import interisland.node.gateway.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Zone;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Earth has the resolver. Luna and a hub are its neighbours, and a rover is behind the hub. */
class SharedNamesTest {
  private static final List<ZonePattern> ROOT = List.of(new ZonePattern(Name.ROOT));

  private final World world;

  SharedNamesTest() {
    Blueprint blueprint = new Blueprint();
    for (String name : List.of("earth", "luna", "hub", "rover")) {
      List<Name> suffixes =
          name.equals("earth") ? List.of(Name.of(name), Name.ROOT) : List.of(Name.of(name));
      blueprint.island(new Blueprint.Island(name, 1, suffixes, List.of(), List.of(), false));
    }
    for (String link : List.of("earth-luna", "earth-hub", "hub-rover")) {
      String[] ends = link.split("-", -1);
      blueprint.link(ends[0], ends[1], Blueprint.Hours.ALWAYS, 2_000_000, 50, Scenario.Noise.NONE);
    }
    world = new World(blueprint, 1);
    ScriptedDialer dialer = new ScriptedDialer();
    dialer.script = request -> List.of(Servers.address(request, "192.0.2.1"));
    world.starting =
        machine -> {
          machine.gateway().callOut(dialer);
          machine.gateway().island().partials().sources().trust(Set.of("hub"));
        };
    world.start();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hub", "rover"})
  void aSubscriberGetsTheNamesThatOthersUsedBeforeAndAfter(String island) {
    open(true);
    List<Name> many = IntStream.range(0, 1000).mapToObj(i -> Name.of(i + ".example.com.")).toList();
    order("luna", new OutsideCommand.Preload(many, false));
    await(() -> many.stream().allMatch(name -> holds("luna", name)));

    order(island, new FeedCommand.Subscribe(ROOT));
    Name later = fetch("luna", "later.example.com.");

    await(() -> holds(island, later) && many.stream().allMatch(name -> holds(island, name)));
    assertThat(island(island).partials().requestsSent()).isZero();
    assertThat(island("hub").partials().requestsSent()).isZero();
  }

  @Test
  void nothingIsPushedUnlessItIsSharedAndSubscribedTo() {
    open(false);
    order("hub", new FeedCommand.Subscribe(ROOT));
    Name first = fetch("luna", "first.example.com.");
    world.run(MINUTE);
    assertThat(holds("hub", first)).isFalse();

    open(true);
    await(() -> holds("hub", first));
    assertThat(holds("rover", first)).isFalse();

    open(false);
    Name unshared = fetch("luna", "unshared.example.com.");
    world.run(MINUTE);
    assertThat(holds("hub", unshared)).isFalse();
    open(true);
    await(() -> holds("hub", unshared));

    order("hub", new FeedCommand.Unsubscribe(ROOT));
    world.run(10 * SECOND);
    Name last = fetch("luna", "last.example.com.");
    world.run(MINUTE);
    assertThat(holds("hub", last)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hub", "rover"})
  void aPushedNameStaysOnlyWhileSomeIslandUsesIt(String island) {
    open(true);
    order(island, new FeedCommand.Subscribe(ROOT));
    Name idle = fetch("luna", "idle.example.com.");
    Name atLuna = fetch("luna", "at-luna.example.com.");
    Name here = fetch("luna", "here.example.com.");
    await(() -> holds(island, idle) && holds(island, atLuna) && holds(island, here));

    for (int week = 0; week < 24; week++) {
      island("luna").partials().usage().accept(atLuna.hash());
      island(island).partials().usage().accept(here.hash());
      world.run(20 * SECOND);
      world.skip(7 * DAY);
      world.run(20 * SECOND);
      assertThat(holds(island, atLuna) && holds(island, here)).as("week %d", week).isTrue();
    }

    assertThat(holds("earth", idle) || holds(island, idle)).isFalse();
    assertThat(island(island).partials().requestsSent()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"hub, false", "hub, true", "rover, false", "rover, true"})
  void aPushedNameStaysThoughOnlyASubscriberUsesIt(String island, boolean onlyInOutages) {
    open(true);
    fetch(island, "own.example.com.");
    order(island, new FeedCommand.Subscribe(ROOT));
    Name name = fetch("earth", "www.example.com.");
    await(() -> holds(island, name));

    for (int week = 0; week < 16; week++) {
      world.space.cutOff(island, onlyInOutages);
      world.run(20 * SECOND);
      island(island).partials().usage().accept(name.hash());
      world.run(20 * SECOND);
      world.skip(7 * DAY);
      world.run(20 * SECOND);
      world.space.cutOff(island, false);
      world.run(MINUTE);
      assertThat(holds(island, name)).as("week %d", week).isTrue();
    }
  }

  @Test
  void aNameOfAHiddenZoneIsNotPushedEvenAsADenial() {
    open(true);
    Name secret = fetch("earth", "db.secret.example.");
    Name other = fetch("earth", "www.example.");
    order("earth", new FeedCommand.Hide(List.of(ZonePattern.of("secret.example."))));

    order("hub", new FeedCommand.Subscribe(ROOT));

    await(() -> holds("hub", other));
    assertThat(holds("hub", secret)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hub", "rover"})
  void whatARestoredOriginHeldBackIsPushedAfterwards(String island) {
    open(true);
    order(island, new FeedCommand.Subscribe(ROOT));
    Name first = fetch("earth", "first.example.");
    await(() -> holds(island, first));
    world.space.cutOff("hub", true);
    Name own = fetch("earth", "own.example.");
    Path backup;
    try (var pinned = world.await(machine("earth").gateway().cluster().pinCheckpoint())) {
      backup = Operator.copy(pinned.folder());
    }
    Site earth = world.site("earth");
    var _ = earth.restoreClosed(backup, earth.machines(), 1000, Map.of());
    world.space.cutOff("hub", false);
    world.run(2 * MINUTE);

    earth.resume();
    world.run(MINUTE);
    for (String each : Stream.of("hub", island).distinct().toList()) {
      order(each, new FeedCommand.Adopt("earth"));
      world.run(MINUTE);
    }

    await(() -> holds(island, own));
  }

  private void open(boolean share) {
    var way =
        new WayOut(Name.ROOT, Servers.RESOLVER, 30 * DAY, 300, 9999, List.of()).sharing(share);
    order("earth", new OutsideCommand.Open(way));
    world.run(5 * SECOND);
  }

  private Name fetch(String island, String text) {
    Name name = Name.of(text);
    var desk = machine(island).gateway().desk();
    world.await(desk.issue(TicketHolders.REQUESTERS.getFirst(), name, Type.A, false));
    await(() -> holds(island, name));
    return name;
  }

  private boolean holds(String island, Name name) {
    Zone root = island(island).state().view().zones().get(Name.ROOT);
    return root != null && root.verdict(name) != null;
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 5 * MINUTE)).isTrue();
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
