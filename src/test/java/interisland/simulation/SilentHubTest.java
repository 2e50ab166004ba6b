package interisland.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.dtn.stream.Transport.Channel;
import interisland.federation.plan.Contact;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.node.gateway.Island;
import interisland.origin.update.Transaction;
import interisland.replication.feed.FeedStatus;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.ask.Sources;
import interisland.replication.partial.wire.SwitchCause;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** An outpost has Earth's feed from a hub, and a slower way to Earth through a relay. */
class SilentHubTest {
  private static final Name EARTH = Name.of("earth.");
  private static final int SPEED = 600;

  private World world = new World(blueprint(true, Hours.ALWAYS), 1).start();

  private static Blueprint blueprint(boolean hubFollows, Hours... hubHours) {
    List<ZonePattern> follow = List.of(ZonePattern.of("earth."));
    return hubFollows
        ? blueprint(follow, follow, hubHours)
        : blueprint(List.of(), List.of(ZonePattern.ALL), hubHours);
  }

  private static Blueprint blueprint(
      List<ZonePattern> atHub, List<ZonePattern> atOutpost, Hours... hubHours) {
    Zone zone =
        ZoneFiles.parse(
            "earth. 300 IN SOA ns.earth. root.earth. 1 60 60 60 60\nearth. 300 IN NS ns.earth.\n",
            "earth");
    var always = Hours.ALWAYS;
    Zone own =
        ZoneFiles.parse(
            "hub. 300 IN SOA ns.hub. root.hub. 1 60 60 60 60\nhub. 300 IN NS ns.hub.\n", "hub");
    Blueprint blueprint =
        new Blueprint()
            .speed(SPEED)
            .island(
                new Blueprint.Island(
                    "earth",
                    1,
                    List.of(EARTH),
                    List.of(new OwnZone(zone, World.DAY)),
                    List.of(),
                    true))
            .island(
                new Blueprint.Island(
                    "hub",
                    1,
                    List.of(Name.of("hub.")),
                    List.of(new OwnZone(own, World.DAY)),
                    atHub,
                    true))
            .island(
                new Blueprint.Island(
                    "outpost", 3, List.of(Name.of("outpost.")), List.of(), atOutpost, true))
            .relay("spare")
            .link("earth", "spare", always, 64_000, 9 * World.MINUTE, Noise.NONE)
            .link("spare", "outpost", always, 64_000, 10, Noise.NONE);
    for (Hours hours : hubHours) {
      blueprint.link("earth", "hub", hours, 64_000, 4 * World.MINUTE, Noise.NONE);
      blueprint.link("hub", "outpost", hours, 64_000, 10, Noise.NONE);
    }
    return blueprint;
  }

  @Test
  void aSilentHubIsGoneRoundUntilItAnswersAgain() {
    world.space().cutOff("hub", true);
    add("first");
    world.run(25 * World.MINUTE / SPEED);
    assertThat(upstream()).isEqualTo("hub");
    runHours(3);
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

  @Test
  void anIslandThatIsItselfCutOffKeepsItsHub() {
    world.space().cutOff("outpost", true);
    runHours(12);
    assertThat(upstream()).isEqualTo("hub");
  }

  @Test
  void aHubThatSendsItsOwnFeedButTakesNothingInIsGoneRound() {
    world = new World(blueprint(false, Hours.ALWAYS), 1).start();
    runHours(1);
    world.site("hub").machines().getFirst().disk.setFreeBytes(100 << 20);
    runHours(1);
    add("first");
    runHours(4);
    assertThat(sequence("outpost")).isEqualTo(1);

    world.site("hub").machines().getFirst().disk.setFreeBytes(1L << 40);
    returnsToTheHubWithNoCopy();
  }

  /** The hub's contacts last for so many hours from the start, and begin again at a later hour. */
  @ParameterizedTest
  @CsvSource({"2, 14", "2, 336", "0, 480", "2, 200000"})
  void aHubIsGoneRoundWhileThePlanHasNoContactsForIt(int until, int again) {
    long start = again * World.HOUR;
    Hours later = new Hours(start, start + World.DAY, World.DAY, Contact.FOR_EVER);
    Hours first = new Hours(0, until * World.HOUR, 0, Contact.FOR_EVER);
    world =
        new World(until == 0 ? blueprint(false, later) : blueprint(false, first, later), 1).start();
    runHours(until + 1);
    add("first");
    runHours(2);
    assertThat(sequence("outpost")).isEqualTo(1);

    if (again < 1000) {
      runHours(2);
      world.skip(World.START + (again - 2) * World.HOUR - world.now());
      runHours(0.5);
      assertThat(upstream()).isEqualTo("earth");
      returnsToTheHubWithNoCopy();
    }
  }

  @Test
  void aHubIsKeptThroughItsDailyGaps() {
    startWithDailyGaps();
    for (int hour = 0; hour < 30; hour++) {
      runHours(1);
      assertThat(upstream()).isEqualTo("hub");
    }
  }

  @Test
  @KnownBug("daily-gap-of-a-hub")
  void aChangeInAHubsDailyGapTakesTheWayThatIsOpen() {
    startWithDailyGaps();
    runHours(13);
    add("first");
    runHours(2);
    assertThat(sequence("outpost")).as("daily-gap-of-a-hub").isEqualTo(1);
  }

  @Test
  void aStepOfTheClocksIsNotTakenForAHubsSilence() {
    runHours(1);
    world.space.direction("outpost", "hub").down = true;
    add("first");
    var transport = island("outpost").transport();
    assertThat(
            world.runUntil(
                () -> transport.unacknowledgedSince("hub", Channel.CONTROL).isPresent(), 10_000))
        .isTrue();
    runHours(0.1);
    assertThat(upstream()).isEqualTo("hub");

    world.skip(World.HOUR);
    runHours(0.2);
    assertThat(upstream()).isEqualTo("hub");
  }

  @Test
  void norIsItTakenSoByTheMisses() {
    world = new World(blueprint(List.of(), List.of(), Hours.ALWAYS), 1).start();
    world.site("outpost").machines().forEach(each -> sources(each).trust(Set.of("hub")));
    miss("a.earth.");
    runHours(1);
    assertThat(source()).isEqualTo("hub");
    world.space.direction("outpost", "hub").down = true;
    miss("b.earth.");
    world.run(100);

    world.skip(2 * World.HOUR);
    world.run(100);
    world.space.direction("outpost", "hub").down = false;
    runHours(0.5);
    assertThat(source()).isEqualTo("hub");

    world.space.direction("outpost", "hub").down = true;
    miss("c.earth.");
    runHours(2);
    assertThat(source()).isEqualTo("earth");
  }

  /** The hub is left at several moments between two steps of the island's agreed time. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2500, 5000, 7500})
  void aHubThatWasLeftIsAvoidedForAWholeHour(int laterMs) {
    world = new World(blueprint(List.of(), List.of(), Hours.ALWAYS), 1).start();
    world.site("outpost").machines().forEach(each -> sources(each).trust(Set.of("hub")));
    miss("a.earth.");
    runHours(1);
    world.run(laterMs);
    assertThat(source()).isEqualTo("hub");

    world.space.direction("outpost", "hub").down = true;
    miss("b.earth.");
    assertThat(world.runUntil(() -> source().equals("earth"), 60_000)).isTrue();

    assertThat(sources(world.site("outpost").machines().getFirst()).report("earth").whyNoHub())
        .isEqualTo("hub was left, and is tried again in 60 min");
  }

  /** Each change of source asks for every held name again. */
  @Test
  @KnownBug("rejoins-after-two-steps")
  void twoStepsInOneRoundTripDoNotMakeTheMissesLeaveAndRejoin() {
    world = new World(blueprint(List.of(), List.of(), Hours.ALWAYS), 1).start();
    world.site("outpost").machines().forEach(each -> sources(each).trust(Set.of("hub")));
    miss("a.earth.");
    runHours(1);
    assertThat(source()).isEqualTo("hub");
    Sources sources = sources(world.site("outpost").machines().getFirst());
    long joins = sources.changes(SwitchCause.JOINED);
    world.space.direction("outpost", "hub").down = true;
    var subscribe = new FeedCommand.Subscribe(List.of(ZonePattern.of("absent.earth.")));
    world.await(island("outpost").state().propose(subscribe));
    var transport = island("outpost").transport();
    assertThat(
            world.runUntil(
                () -> transport.unacknowledgedSince("hub", Channel.CONTROL).isPresent(), 10_000))
        .isTrue();

    for (int step = 0; step < 2; step++) {
      world.skip(World.HOUR);
      world.run(300);
    }
    world.space.direction("outpost", "hub").down = false;
    runHours(0.75);

    assertThat(sources.changes(SwitchCause.JOINED)).as("rejoins-after-two-steps").isEqualTo(joins);
  }

  @Test
  void aHubAnswersWhileTheOriginIsCutOff() {
    missWhileEarthIsCutOffAt(7);
    assertThat(island("outpost").tickets().open()).isZero();
  }

  @Test
  @KnownBug("hub-behind-the-cut")
  void aHubAnswersThoughTheQuickestWayToItLeadsThroughTheOrigin() {
    missWhileEarthIsCutOffAt(3);
    assertThat(island("outpost").tickets().open()).as("hub-behind-the-cut").isZero();
  }

  /** From 02:00 to 06:00, the way through Earth beats the hub's own link. */
  private void missWhileEarthIsCutOffAt(int hour) {
    Blueprint blueprint = blueprint(List.of(ZonePattern.of("earth.")), List.of());
    blueprint.contacts.clear();
    Hours mornings = new Hours(2 * World.HOUR, 6 * World.HOUR, World.DAY, Contact.FOR_EVER);
    blueprint
        .link("outpost", "hub", Hours.ALWAYS, 64_000, World.MINUTE, Noise.NONE)
        .link("hub", "earth", Hours.ALWAYS, 64_000, 10, Noise.NONE)
        .link("outpost", "spare", Hours.ALWAYS, 64_000, 10, Noise.NONE)
        .link("spare", "earth", mornings, 64_000, 10, Noise.NONE);
    world = new World(blueprint.speed(20), 1).start();
    world.site("outpost").machines().forEach(each -> sources(each).trust(Set.of("hub")));
    miss("a.earth.");
    runHours(0.2);
    world.skip(hour * World.HOUR);
    runHours(0.2);
    assertThat(source()).isEqualTo("hub");
    world.space.cutOff("earth", true);
    miss("b.earth.");
    runHours(0.75);
  }

  /** An island that takes all its links for silent would never go round its hub. */
  @Test
  void aGatewayThatLeadsAgainHasForgottenWhoWasSilent() {
    Site outpost = world.site("outpost");
    runHours(1);
    Machine first = outpost.leader().orElseThrow();
    var transport = first.gateway().island().transport();
    world.space.cutOff("outpost", true);
    miss("a.hub.");
    assertThat(world.runUntil(() -> !transport.silent().isEmpty(), 60_000)).isTrue();
    passLeadTo(outpost.machines().stream().filter(each -> !each.equals(first)).toList().getFirst());
    world.space.cutOff("outpost", false);
    assertThat(world.runUntil(() -> transport.silent().isEmpty(), 60_000)).isTrue();

    passLeadTo(first);
    runHours(1);

    assertThat(transport.silent()).isEmpty();
  }

  private void passLeadTo(Machine next) {
    var log = next.site.leader().orElseThrow().gateway().island().state().log();
    log.passLeadTo(next.member);
    assertThat(world.runUntil(() -> next.site.leader().equals(Optional.of(next)), 10_000)).isTrue();
  }

  private static Sources sources(Machine machine) {
    return machine.gateway().island().partials().sources();
  }

  private String source() {
    return sources(world.site("outpost").machines().getFirst()).report("earth").source();
  }

  private void miss(String name) {
    var desk = world.site("outpost").machines().getFirst().gateway().desk();
    world.await(desk.issue(TicketHolders.REQUESTERS.getFirst(), Name.of(name), Type.A, false));
  }

  private void startWithDailyGaps() {
    // The spare way has the longer gaps, at other hours.
    Blueprint blueprint =
        blueprint(true, new Hours(0, 12 * World.HOUR, World.DAY, Contact.FOR_EVER));
    blueprint.contacts.removeIf(
        each -> List.of(each.contact().from(), each.contact().to()).contains("spare"));
    Hours nights = new Hours(13 * World.HOUR, 15 * World.HOUR, World.DAY, Contact.FOR_EVER);
    blueprint.link("earth", "outpost", nights, 64_000, 4 * World.MINUTE, Noise.NONE);
    world = new World(blueprint, 1).start();
  }

  private void returnsToTheHubWithNoCopy() {
    List<Name> replaced = new ArrayList<>();
    for (String name : List.of("hub", "outpost")) {
      island(name)
          .ledger()
          .listen(
              new Ledger.Listener() {
                @Override
                public void committed(Name apex, Head before, Ledger.Owners owners) {}

                @Override
                public void replaced(Name apex) {
                  replaced.add(apex);
                }
              });
    }
    runHours(4);
    add("second");
    runHours(2);
    assertThat(upstream()).isEqualTo("hub");
    assertThat(List.of(sequence("hub"), sequence("outpost"))).containsOnly(2L);
    assertThat(replaced).isEmpty();
  }

  private void add(String label) {
    Rr added = RecordText.parse(label + ".earth. 300 IN A 10.0.0.1");
    var update = List.of(new Transaction(EARTH, List.of(), List.of(added)));
    world.await(world.site("earth").machines().getFirst().gateway().updater().apply(update));
  }

  private void runHours(double hours) {
    world.run((long) (hours * World.HOUR / world.speed));
  }

  private Island island(String name) {
    return world.site(name).machines().getFirst().gateway().island();
  }

  private long sequence(String name) {
    return requireNonNull(island(name).state().view().zones().get(EARTH)).head().sequence();
  }

  private String upstream() {
    return island("outpost").feeds().status().origins().stream()
        .filter(each -> each.origin().equals("earth"))
        .findFirst()
        .orElseThrow()
        .upstream();
  }
}
