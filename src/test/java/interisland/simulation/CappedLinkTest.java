package interisland.simulation;

import static interisland.simulation.World.DAY;
import static interisland.simulation.World.HOUR;
import static interisland.simulation.World.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.ticket.Question;
import interisland.ticket.TicketIssuer;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A site whose link may carry 16 kB a day each way. {@link Caps} checks every datagram. */
class CappedLinkTest {
  private static final long CAP = 16_000;
  private static final int SPEED = 20;

  private World world;

  @Test
  void anIdleSiteLeavesHalfOfItsCapAndGetsItsMissesAnswered() {
    open();
    miss(9);
    run(DAY);
    long down = bytes("shore", "ship");
    long up = bytes("ship", "shore");
    run(DAY);
    assertThat(bytes("shore", "ship") - down).isPositive().isLessThan(CAP / 2);
    assertThat(bytes("ship", "shore") - up).isLessThan(CAP / 2);
    assertThat(alarms()).isEmpty();
    for (int host = 0; host < 5; host++) {
      miss(host);
    }
  }

  @Test
  void changesWaitUnderAnAlarmWhileMissesPassAndRestartsGainNothing() {
    open();
    run(DAY + HOUR);
    addMoreThanADayCarries();
    run(HOUR);
    assertThat(alarms()).anyMatch(alarm -> alarm.contains("holds back changes"));
    for (int host = 0; host < 4; host++) {
      miss(host);
    }
    for (int restart = 0; restart < 3; restart++) {
      machine("shore").kill();
      machine("shore").start();
      run(HOUR);
    }
    run(4 * DAY);
    assertThat(lookUp(Name.of("k199.shore."), Type.TXT)).isEqualTo(Answer.Status.OK);
    assertThat(alarms()).isEmpty();
  }

  @Test
  void theChangesOfAHeldNameLeaveTheShareThatIsKeptForMisses() {
    open();
    miss(0);
    run(DAY + HOUR);
    changeTheHeldNameEachMinute();
    assertThat(alarms()).anyMatch(alarm -> alarm.contains("link-capped"));
    for (int host = 1; host <= 4; host++) {
      miss(host);
    }
    run(DAY + HOUR);
    assertThat(alarms()).isEmpty();
  }

  @Test
  void anOutsideNameIsAnsweredFromTheShareThatIsKeptForMisses() {
    open();
    Name www = Name.of("www.out.shore.");
    var shore = machine("shore").gateway();
    shore.callOut(AlarmsTest.resolverOf(new Rr(www, Type.A, 86_400, new byte[4])));
    var way = new WayOut(www.parent(), Servers.RESOLVER, DAY, 300, 99, List.of(Type.A));
    world.await(shore.island().state().propose(new OutsideCommand.Open(way)));
    run(HOUR);
    addMoreThanADayCarries();
    run(10 * MINUTE);
    assertThat(alarms()).anyMatch(alarm -> alarm.contains("link-capped"));
    var desk = machine("ship").gateway().desk();
    var _ = world.await(desk.issue(TicketHolders.REQUESTERS.getFirst(), www, Type.A, false));
    run(2 * MINUTE);

    assertThat(lookUp(www, Type.A)).isEqualTo(Answer.Status.OK);
  }

  @Test
  void aLossWhoseRepairTheCapHoldsBackIsMadeGoodOnTheNextDays() {
    open();
    run(DAY + HOUR);
    var down = world.space.direction("shore", "ship");
    int[] large = {0};
    down.ignored = datagram -> datagram.length > 1000 && large[0]++ < 3;
    addMoreThanADayCarries();
    run(2 * HOUR);
    assertThat(alarms())
        .anyMatch(alarm -> alarm.contains("link-capped"))
        .anyMatch(alarm -> alarm.contains("stream-gap"));
    miss(0);

    run(4 * DAY);
    assertThat(lookUp(Name.of("k199.shore."), Type.TXT)).isEqualTo(Answer.Status.OK);
    assertThat(alarms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 22 * MINUTE})
  void theShareForMissesIsKeptBehindARelayToo(long delayMs) {
    spendARelaysCap(delayMs);
    var _ = ticket(1);
    run(Math.max(10 * MINUTE, 3 * delayMs));
    Answer.Status soon = lookUp(host(1), Type.A);

    for (int day = 0; lookUp(host(1), Type.A) != Answer.Status.OK; day++) {
      assertThat(day).isLessThan(10);
      world.skip(DAY + HOUR);
      run(10 * MINUTE);
    }
    assertThat(soon).isEqualTo(Answer.Status.OK);
  }

  @Test
  @KnownBug("expected-at-ignores-a-cap")
  void aTicketThatMustWaitForTheCapIsNotExpectedAtOnce() {
    open();
    int host = 0;
    OptionalLong expectedAt;
    do {
      expectedAt = ticket(++host).expectedAt().at();
      // Too briefly for the link to be found silent, which would leave no time expected.
      run(MINUTE / 6);
    } while (lookUp(host(host), Type.A) == Answer.Status.OK);
    run(HOUR);

    assertThat(lookUp(host(host), Type.A)).isEqualTo(Answer.Status.MISS);
    assertThat(expectedAt.orElse(Long.MAX_VALUE))
        .as("expected-at-ignores-a-cap")
        .isGreaterThan(world.now());
  }

  @Test
  void changesThatACapHoldsBackTakeASlowerWayThatHasNone() {
    Blueprint blueprint =
        direct()
            .relay("buoy")
            .link("shore", "buoy", Hours.ALWAYS, 64_000, 2000, Noise.NONE)
            .link("buoy", "ship", Hours.ALWAYS, 64_000, 2000, Noise.NONE);
    world = new World(blueprint, 1).start();
    run(HOUR);
    addMoreThanADayCarries();
    run(2 * HOUR);
    Answer.Status soon = lookUp(Name.of("k199.shore."), Type.TXT);

    run(4 * DAY);
    assertThat(lookUp(Name.of("k199.shore."), Type.TXT)).isEqualTo(Answer.Status.OK);
    assertThat(soon).isEqualTo(Answer.Status.OK);
  }

  @Test
  void soDoThoseThatARelaysCapHoldsBack() {
    Blueprint blueprint =
        behindARelay(400)
            .relay("far")
            .link("shore", "far", Hours.ALWAYS, 64_000, 2000, Noise.NONE)
            .link("far", "ship", Hours.ALWAYS, 64_000, 2000, Noise.NONE);
    world = new World(blueprint, 1).start();
    run(HOUR);
    addMoreThanADayCarries();
    run(2 * HOUR);

    assertThat(lookUp(Name.of("k199.shore."), Type.TXT)).isEqualTo(Answer.Status.OK);
  }

  @Test
  void whatWaitsForARelaysCapIsNotSentAgain() {
    world = new World(behindARelay(400), 1).start();
    run(HOUR);
    addMoreThanADayCarries();
    run(MINUTE / 6);
    int[] copies = {0};
    world.space.tap =
        (from, datagram) -> copies[0] += from.equals("shore") && datagram.length > 1000 ? 1 : 0;
    run(2 * HOUR);
    assertThat(lookUp(Name.of("k199.shore."), Type.TXT)).isNotEqualTo(Answer.Status.OK);
    assertThat(copies[0]).isZero();

    for (int day = 0; day < 4; day++) {
      world.skip(DAY + HOUR);
      run(10 * MINUTE);
    }
    assertThat(lookUp(Name.of("k199.shore."), Type.TXT)).isEqualTo(Answer.Status.OK);
  }

  private static Blueprint behindARelay(long delayMs) {
    return islands()
        .relay("buoy")
        .link("shore", "buoy", Hours.ALWAYS, 64_000, delayMs, Noise.NONE)
        .link("buoy", "ship", Hours.ALWAYS, 64_000, 400, Noise.NONE)
        .capped(CAP);
  }

  private void spendARelaysCap(long delayMs) {
    world = new World(behindARelay(delayMs), 1).start();
    var _ = ticket(0);
    run(Math.max(2 * MINUTE, 3 * delayMs));
    assertThat(lookUp(host(0), Type.A)).isEqualTo(Answer.Status.OK);
    run(DAY + HOUR);
    changeTheHeldNameEachMinute();
  }

  private void addMoreThanADayCarries() {
    var random = new SplittableRandom(1);
    var records =
        IntStream.range(0, 200)
            .mapToObj(
                number -> {
                  byte[] noise = new byte[100];
                  random.nextBytes(noise);
                  return RecordText.parse(
                      "k%d.shore. 300 IN TXT %s"
                          .formatted(number, HexFormat.of().formatHex(noise)));
                })
            .toList();
    var updater = machine("shore").gateway().updater();
    world.await(updater.apply(List.of(new Transaction(Name.of("shore."), List.of(), records))));
  }

  private void changeTheHeldNameEachMinute() {
    var updater = machine("shore").gateway().updater();
    List<Rr> last = List.of();
    for (int version = 0; version < 100; version++) {
      List<Rr> next = List.of(RecordText.parse("host0.far.shore. 300 IN A 10.1.0." + version));
      world.await(updater.apply(List.of(new Transaction(Name.of("far.shore."), last, next))));
      last = next;
      run(MINUTE);
    }
  }

  private void open() {
    world = new World(direct(), 1).start();
  }

  private static Blueprint direct() {
    return islands().link("shore", "ship", Hours.ALWAYS, 64_000, 400, Noise.NONE).capped(CAP);
  }

  private static Blueprint islands() {
    var follow = List.of(ZonePattern.of("shore."));
    var shore = List.of(zone("shore.", ""), zone("far.shore.", "*.@ 300 IN A 10.0.0.1\n"));
    return new Blueprint()
        .speed(SPEED)
        .island(
            new Blueprint.Island("shore", 1, List.of(Name.of("shore.")), shore, List.of(), true))
        .island(
            new Blueprint.Island(
                "ship", 1, List.of(Name.of("ship.")), List.of(zone("ship.", "")), follow, true));
  }

  private static OwnZone zone(String apex, String more) {
    String text = "@ 300 IN SOA ns.@ root.@ 1 60 60 60 60\n@ 300 IN NS ns.@\n" + more;
    return new OwnZone(ZoneFiles.parse(text.replace("@", apex), apex), 30 * DAY);
  }

  private void miss(int host) {
    var _ = ticket(host);
    run(2 * MINUTE);
    assertThat(lookUp(host(host), Type.A)).isEqualTo(Answer.Status.OK);
  }

  private TicketIssuer.Pending ticket(int host) {
    var desk = machine("ship").gateway().desk();
    return world.await(desk.issue(TicketHolders.REQUESTERS.getFirst(), host(host), Type.A, false));
  }

  private static Name host(int number) {
    return Name.of("host" + number + ".far.shore.");
  }

  private Answer.Status lookUp(Name name, int type) {
    var zones = machine("ship").gateway().fence().latest().zones();
    return Hosts.lookUp(machine("ship"), zones, new Question(name, type, false)).status();
  }

  private long bytes(String from, String to) {
    return world.space.direction(from, to).caps.bytes();
  }

  private void run(long missionMs) {
    world.run(missionMs / SPEED);
  }

  private Machine machine(String island) {
    return world.site(island).machines().getFirst();
  }

  private List<String> alarms() {
    return world
        .machines()
        .flatMap(machine -> machine.alarms().active().stream())
        .map(Object::toString)
        .toList();
  }
}
