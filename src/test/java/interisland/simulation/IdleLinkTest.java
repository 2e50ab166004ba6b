package interisland.simulation;

import static interisland.simulation.World.DAY;
import static interisland.simulation.World.HOUR;
import static interisland.simulation.World.MINUTE;
import static interisland.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.base.health.Alarms;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.ticket.Question;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Two islands that follow each other's zones, and have only heartbeats to send. */
class IdleLinkTest {
  private static final Name WWW = Name.of("www.earth.");
  private static final long RATE = 2_000_000;
  private static final int IP_AND_UDP_BYTES = 28;

  /** Slow enough that heartbeats keep their minute. */
  private static final int SPEED = 10;

  private World world;

  @ParameterizedTest
  @ValueSource(longs = {10, 1300, 5 * SECOND, 4 * MINUTE, 22 * MINUTE})
  void itCostsUnderAMegabyteADay(long lightMs) {
    open(lightMs);
    assertThat(dailyBytes()).isLessThan(1_000_000);
    assertThat(lookUp().zones().getFirst().ageMs()).isLessThan(lightMs + 70 * SECOND);
    assertThat(alarms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1300, 22 * MINUTE})
  void aNameThatIsHeldOnDemandStaysFreshForUnderAMegabyteADay(long lightMs) {
    open(lightMs, List.of());
    addWww();
    var desk = machine("mars").gateway().desk();
    world.await(desk.issue(TicketHolders.REQUESTERS.getFirst(), WWW, Type.A, false));
    run(6 * lightMs);
    assertThat(dailyBytes()).isLessThan(1_000_000);

    world.space.direction("earth", "mars").down = true;
    run(3 * MINUTE);
    world.space.direction("earth", "mars").down = false;
    run(Math.max(2 * MINUTE, 4 * lightMs));
    assertThat(lookUp().status()).isEqualTo(Answer.Status.OK);
    assertThat(lookUp().zones().getFirst().ageMs()).isLessThan(lightMs + 70 * SECOND);
    assertThat(alarms()).isEmpty();
  }

  /** Earth passes on the feeds of its moons, and Mars holds a name of Earth's on demand. */
  @ParameterizedTest
  @CsvSource({"0, 10, 4", "1, 10, 6", "3, 240000, 10", "8, 10, 33"})
  void moreHeartbeatsTakeTurns(int moons, long lightMs, int oldestMinutes) {
    Blueprint blueprint = moons(moons, DAY);
    world =
        new World(
                blueprint
                    .link("earth", "mars", Hours.ALWAYS, RATE, lightMs, Noise.NONE)
                    .capped(Integer.MAX_VALUE),
                1)
            .start();
    addWww();
    var desk = machine("mars").gateway().desk();
    world.await(desk.issue(TicketHolders.REQUESTERS.getFirst(), WWW, Type.A, false));
    run(2 * HOUR);

    long before = cappedBytes();
    for (int minute = 0; minute < 120; minute++) {
      run(MINUTE);
      var zones = machine("mars").gateway().fence().latest().zones();
      assertThat(zones.all())
          .filteredOn(zone -> !zone.info().origin().equals("mars") && zone.size() > 0)
          .hasSize(moons + 1)
          .allSatisfy(
              zone ->
                  assertThat(zones.ageMs(zone, world.now()))
                      .isLessThan(lightMs + oldestMinutes * MINUTE));
      assertThat(alarms()).isEmpty();
    }
    assertThat(12 * (cappedBytes() - before)).isLessThan(1_000_000);
  }

  @Test
  @KnownBug("idle-link-with-many-feeds")
  void fortyEightFeedsCostUnderAMegabyteADay() {
    assertThat(dailyBytesWithMoons(48, DAY)).as("idle-link-with-many-feeds").isLessThan(1_000_000);
  }

  @Test
  @KnownBug("idle-link-with-short-bounds")
  void soDoAFewFeedsWithShortStalenessBounds() {
    assertThat(dailyBytesWithMoons(3, DAY)).isLessThan(1_000_000);
    assertThat(dailyBytesWithMoons(3, 7 * HOUR))
        .as("idle-link-with-short-bounds")
        .isLessThan(1_000_000);
  }

  /** Between Earth and Mars, once the link has been idle for long enough to be at its quietest. */
  private long dailyBytesWithMoons(int moons, long staleAfterMs) {
    Blueprint blueprint =
        moons(moons, staleAfterMs).link("earth", "mars", Hours.ALWAYS, RATE, 10, Noise.NONE);
    world = new World(blueprint.capped(Integer.MAX_VALUE), 1).start();
    run(2 * HOUR);
    long before = cappedBytes();
    run(30 * MINUTE);
    assertThat(alarms()).isEmpty();
    return 48 * (cappedBytes() - before);
  }

  private static Blueprint moons(int moons, long staleAfterMs) {
    Blueprint blueprint = islands(List.of(ZonePattern.of("mars."), ZonePattern.of("*.moons.")));
    for (int moon = 0; moon < moons; moon++) {
      addIsland(blueprint, "moon" + moon, "m" + moon + ".moons.", List.of(), staleAfterMs);
      blueprint.link("earth", "moon" + moon, Hours.ALWAYS, RATE, 5 * SECOND, Noise.NONE);
    }
    return blueprint;
  }

  /** A cap, however large, has all that crosses counted with its headers. */
  private long cappedBytes() {
    return world.space.direction("earth", "mars").caps.bytes()
        + world.space.direction("mars", "earth").caps.bytes();
  }

  @Test
  void aLostHeartbeatHoldsUpNoChangeAndRaisesNoAlarm() {
    open(22 * MINUTE);
    world.space.direction("earth", "mars").down = true;
    run(3 * MINUTE);
    world.space.direction("earth", "mars").down = false;
    addWww();
    run(22 * MINUTE + 10 * SECOND);
    assertThat(lookUp().status()).isEqualTo(Answer.Status.OK);
    for (int minute = 0; minute < 90; minute++) {
      run(MINUTE);
      assertThat(lookUp().zones().getFirst().ageMs()).isLessThan(24 * MINUTE);
      assertThat(alarms()).isEmpty();
    }
  }

  @Test
  void aDeadLinkIsFoundWithinTwoRoundTripsAndTheirMargins() {
    open(4 * MINUTE);
    world.space.cutOff("mars", true);
    run(19 * MINUTE);
    assertThat(machine("earth").gateway().island().transport().silent()).containsExactly("mars");
  }

  @Test
  void anOriginThatForgotOnlyHeartbeatsStillFindsThatItWentBack() {
    open(5 * SECOND);
    Machine earth = machine("earth");
    var earlier = earth.disk.snapshot();
    run(10 * MINUTE);
    earth.kill();
    earth.disk = earlier;
    earth.start();
    run(5 * MINUTE);
    assertThat(alarms()).contains("rolled-back");
  }

  @Test
  void agesAreRightAgainSoonAfterTheOriginWasDown() {
    open(5 * SECOND);
    machine("earth").kill();
    run(HOUR);
    machine("earth").start();
    run(5 * MINUTE);
    assertThat(lookUp().zones().getFirst().ageMs()).isLessThan(80 * SECOND);
  }

  @Test
  void heartbeatsThatWaitedAtARelayBehindAChangeStillCount() {
    Blueprint blueprint =
        islands(List.of(ZonePattern.ALL))
            .relay("orbiter")
            .link("earth", "orbiter", new Hours(0, HOUR, 2 * HOUR, DAY), RATE, 10, Noise.NONE)
            .link(
                "orbiter",
                "mars",
                new Hours(70 * MINUTE, 80 * MINUTE, 2 * HOUR, DAY),
                RATE,
                10,
                Noise.NONE);
    world = new World(blueprint, 1).start();
    run(4 * HOUR + 5 * MINUTE);
    addWww();
    run(70 * MINUTE);
    assertThat(lookUp().status()).isEqualTo(Answer.Status.OK);
    assertThat(lookUp().zones().getFirst().ageMs()).isLessThan(17 * MINUTE);
  }

  private static Blueprint islands(List<ZonePattern> follow) {
    Blueprint blueprint = new Blueprint().speed(SPEED);
    for (String name : List.of("earth", "mars")) {
      addIsland(blueprint, name, name + ".", follow, DAY);
    }
    return blueprint;
  }

  private static void addIsland(
      Blueprint blueprint, String name, String apex, List<ZonePattern> follow, long staleAfterMs) {
    String text = "@ 300 IN SOA ns.@ root.@ 1 60 60 60 60\n@ 300 IN NS ns.@\n";
    var zone = new OwnZone(ZoneFiles.parse(text.replace("@", apex), name), staleAfterMs);
    blueprint.island(
        new Blueprint.Island(name, 1, List.of(Name.of(apex)), List.of(zone), follow, true));
  }

  private void open(long lightMs) {
    open(lightMs, List.of(ZonePattern.ALL));
  }

  private void open(long lightMs, List<ZonePattern> follow) {
    world =
        new World(
            islands(follow).link("earth", "mars", Hours.ALWAYS, RATE, lightMs, Noise.NONE), 1);
    world.start();
    run(10 * MINUTE + 8 * lightMs);
  }

  /** Of both directions, from the next two hours, with keepalives and all headers. */
  private long dailyBytes() {
    AtomicLong bytes = new AtomicLong();
    world.space.tap = (_, datagram) -> bytes.addAndGet(datagram.length + IP_AND_UDP_BYTES);
    long before = world.space.keepalives();
    run(2 * HOUR);
    long keepalives = world.space.keepalives() - before;
    return 12 * (bytes.get() + keepalives * (ConvergenceLayer.KEEPALIVE_BYTES + IP_AND_UDP_BYTES));
  }

  private void run(long missionMs) {
    world.run(missionMs / SPEED);
  }

  private Machine machine(String island) {
    return world.site(island).machines().getFirst();
  }

  private void addWww() {
    var add = List.of(RecordText.parse("www.earth. 300 IN A 10.0.0.1"));
    var updater = machine("earth").gateway().updater();
    world.await(updater.apply(List.of(new Transaction(WWW.parent(), List.of(), add))));
  }

  private Answer lookUp() {
    Machine mars = machine("mars");
    var zones = mars.gateway().fence().latest().zones();
    return Hosts.lookUp(mars, zones, new Question(WWW, Type.A, false));
  }

  private List<String> alarms() {
    return world
        .machines()
        .flatMap(machine -> machine.alarms().active().stream())
        .map(Alarms.Alarm::kind)
        .toList();
  }
}
