package interisland.simulation;

import static interisland.simulation.WorldTest.byRelay;
import static interisland.simulation.WorldTest.first;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.KnownBug;
import interisland.base.health.Alarms;
import interisland.cluster.state.Timekeeper;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.plan.Contact;
import interisland.federation.trust.CheapCurves;
import interisland.node.config.Scenario.Noise;
import interisland.origin.update.Transaction;
import interisland.replication.feed.model.FeedCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.ticket.Question;
import interisland.zone.lookup.Answer;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Type;

/** Wrong clocks, on one gateway and on all, while they run and when they start. */
class ClockTest {
  private static final Name WWW = Name.of("www.earth.");
  private static final long ALARM_MS = 8000;

  /** Only a gateway that is short of room drops old answers. */
  private static final long SMALL_DISK_BYTES = 900 << 20;

  @ParameterizedTest
  @CsvSource({"3,1,false", "3,3,false", "3,3,true", "1,1,false", "1,1,true"})
  void clocksThatAreAheadExpireNoTicket(int nodes, int wrong, boolean restart) {
    World world = new World(byRelay(nodes, false), 1).start();
    world.machines().forEach(machine -> machine.disk.setFreeBytes(SMALL_DISK_BYTES));
    String ticket = answeredTicket(world);

    set(world, leaderFirst(world, wrong), 40 * World.DAY, restart);
    world.run(10_000);
    set(world, leaderFirst(world, nodes), 0, false);
    world.run(ALARM_MS);

    assertThat(seq(world, ticket)).isEqualTo(1);
    assertThat(alarms(world)).isEmpty();
    assertThat(time(first(world, "tharsis"))).isEqualTo(world.now());
  }

  @Test
  void aTicketAnsweredUnderSlowClocksKeepsItsThirtyDays() {
    World world = new World(byRelay(3, false), 1).start();
    world.run(1000);
    world.machines().forEach(machine -> machine.disk.setFreeBytes(SMALL_DISK_BYTES));
    set(world, leaderFirst(world, 3), -40 * World.DAY, false);
    String ticket = answeredTicket(world);
    set(world, leaderFirst(world, 3), 0, false);

    world.skip(29 * World.DAY);
    world.run(5000);
    assertThat(seq(world, ticket)).isEqualTo(1);

    world.skip(2 * World.DAY);
    world.run(5000);
    assertThatThrownBy(() -> seq(world, ticket)).hasMessageContaining("ticket");
  }

  @ParameterizedTest
  @CsvSource({"3,1,false", "3,1,true", "3,3,false", "3,3,true", "1,1,false", "1,1,true"})
  void clocksThatAreBehindDropNoStaleMark(int nodes, int wrong, boolean restart) {
    World world = new World(byRelay(nodes, true), 1).start();
    world.space.cutOff("tharsis", true);
    world.skip(3 * World.DAY);
    world.run(2000);
    List<Machine> slow = leaderFirst(world, nodes).reversed().subList(0, wrong);

    set(world, slow, -5 * World.DAY / 2, restart);
    world.run(ALARM_MS);

    for (Machine machine : slow) {
      var zones = machine.gateway().fence().latest().zones();
      Answer answer = Hosts.lookUp(machine, zones, new Question(WWW, Type.A, false));
      assertThat(answer.stale()).isTrue();
      assertThat(answer.zones().getFirst().ageMs()).isGreaterThanOrEqualTo(3 * World.DAY);
    }
    assertThat(alarms(world)).containsExactlyInAnyOrderElementsOf(names(slow));
  }

  /**
   * Each gateway's clock is reset ({@code s}) or right ({@code r}), or it stays off ({@code -}).
   */
  @ParameterizedTest
  @CsvSource({
    "s,true",
    "s,false",
    "ss,true",
    "sr,true",
    "sss,true",
    "ssr,false",
    "ss-,true",
    "sr-,true",
    "sss--,true"
  })
  void clocksThatStartBehindMarkAllThatWasHeldFromTheFirstAnswerOn(String clocks, boolean whole) {
    World world = new World(byRelay(clocks.length(), whole), 1).start();
    addWww(world);
    answeredTicket(world);
    world.run(ALARM_MS + 1234);
    assertThat(lookUp(first(world, "tharsis")).stale()).isFalse();

    world.space.cutOff("tharsis", true);
    List<Machine> up = powerCut(world, clocks, 3 * World.DAY);
    for (int step = 0; step < 2000; step++) {
      world.run(5);
      up.stream()
          .filter(Machine::serves)
          .forEach(machine -> assertThat(lookUp(machine).stale()).isTrue());
    }
    assertThat(up).allMatch(Machine::serves);
    assertThat(alarms(world)).contains("tharsis-1");

    world.space.cutOff("tharsis", false);
    addName(world, Name.of("next.earth."));
    assertThat(world.runUntil(() -> !lookUp(up.getFirst()).stale(), 600_000)).isTrue();
  }

  /** The first gateway's peers keep the log, but are slow to apply it and so to report. */
  @ParameterizedTest
  @ValueSource(strings = {"sss", "srr", "ss-", "sr-", "rrr", "rr-", "rs-", "rss", "srrs-"})
  void aGatewayShowsNothingOldAsFreshHoweverLateItsPeersReport(String clocks) {
    World world = new World(byRelay(clocks.length(), true), 1).start();
    world.run(ALARM_MS);
    world.space.cutOff("tharsis", true);
    List<Machine> up = powerCut(world, clocks, 3 * World.DAY);
    Machine early = up.getFirst();
    List<Machine> late = up.subList(1, up.size());
    late.forEach(Machine::stallState);
    world.await(early.gateway().cluster().joined());

    for (int step = 0; step < 3000; step++) {
      if (step == 2000) {
        late.forEach(Machine::resume);
      }
      world.run(10);
      up.stream()
          .filter(machine -> !machine.isPaused() && machine.serves())
          .forEach(machine -> assertThat(lookUp(machine).stale()).isTrue());
    }
    assertThat(up).allMatch(Machine::serves);
  }

  @Test
  void aHeartbeatThatWaitedOutSuchAnOutageMakesNothingFresh() {
    World world = new World(byRelay(1, true), 1).start();
    world.run(ALARM_MS);
    world.space.cutOff("tharsis", true);
    world.site("tharsis").machines().forEach(Machine::kill);
    world.run(10_000);
    addWww(world);
    world.run(10_000);
    world.space.cutOff("earth", true);
    Machine tharsis = powerCut(world, "s", 3 * World.DAY).getFirst();
    world.run(60_000);
    world.space.cutOff("tharsis", false);

    assertThat(world.runUntil(() -> lookUp(tharsis).status() == Answer.Status.OK, 60_000)).isTrue();
    world.run(2000);
    assertThat(lookUp(tharsis).stale()).isTrue();
  }

  @Test
  void aSecondOutageIsMarkedThoughTheClocksFallBackPastTheFirst() {
    World world = new World(byRelay(1, true), 1).start();
    addWww(world);
    world.run(ALARM_MS);
    Machine tharsis = powerCut(world, "r", World.HOUR).getFirst();
    world.run(60_000);
    world.space.cutOff("tharsis", true);
    powerCut(world, "s", 3 * World.DAY);
    for (int step = 0; step < 6; step++) {
      world.run(ALARM_MS);
      assertThat(lookUp(tharsis).stale()).isTrue();
      world.skip(20 * World.MINUTE);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"s", "sss"})
  void theTrueAgesAreBackOnceThoseClocksAreSetRight(String clocks) {
    World world = new World(byRelay(clocks.length(), true), 1).start();
    addWww(world);
    world.run(ALARM_MS);
    world.space.cutOff("tharsis", true);
    List<Machine> up = powerCut(world, clocks, World.HOUR);
    world.run(ALARM_MS);
    assertThat(lookUp(up.getFirst()).stale()).isTrue();

    set(world, up, 0, false);
    world.run(2000);
    Answer answer = lookUp(up.getFirst());
    assertThat(answer.stale()).isFalse();
    assertThat(answer.zones().getFirst().ageMs()).isBetween(World.HOUR, 2 * World.HOUR);
  }

  @Test
  void datesFromAFastClockDoNotLeaveSuchAnIslandAheadOfRightClocks() {
    World world = new World(byRelay(1, true), 1).start();
    world.run(ALARM_MS);
    List<Machine> tharsis = leaderFirst(world, 1);
    set(world, tharsis, 40 * World.DAY, false);
    world.run(1000);
    var state = tharsis.getFirst().gateway().island().state();
    world.await(state.propose(new DirectoryCommand.Rotate(CheapCurves.key("new").privateText())));
    set(world, tharsis, 0, false);
    world.run(1000);
    world.await(state.propose(new Timekeeper.Accept()));
    set(world, tharsis, -World.DAY, true);
    set(world, tharsis, 0, false);
    world.run(2 * ALARM_MS);

    assertThat(alarms(world)).isEmpty();
    assertThat(time(tharsis.getFirst())).isEqualTo(world.now());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void oneGatewayThatStartsBehindBesideRunningOnesMarksNothingAndAnswersSoon(int nodes) {
    World world = new World(byRelay(nodes, true), 1).start();
    addWww(world);
    world.run(ALARM_MS);
    world.space.cutOff("tharsis", true);
    Machine slow = leaderFirst(world, nodes).getLast();
    slow.clockErrorMs = -400 * World.DAY;
    slow.kill();
    slow.start();

    assertThat(world.runUntil(slow::serves, 3000)).isTrue();
    assertThat(lookUp(slow).stale()).isFalse();
  }

  private static List<Machine> powerCut(World world, String clocks, long offMs) {
    List<Machine> all = List.copyOf(world.site("tharsis").machines());
    all.forEach(Machine::kill);
    world.skip(offMs);
    List<Machine> up = all.subList(0, clocks.replace("-", "").length());
    for (int i = 0; i < up.size(); i++) {
      up.get(i).clockErrorMs = clocks.charAt(i) == 's' ? -400 * World.DAY : 0;
      up.get(i).start();
    }
    return up;
  }

  @Test
  void aLeaderThatIsAheadIsNamedAndKeepsTheIslandsTime() {
    World world = new World(byRelay(3, true), 1).start();
    world.run(ALARM_MS);
    List<Machine> leader = leaderFirst(world, 1);

    set(world, leader, 40 * World.DAY, false);
    world.run(1000);

    assertThat(alarms(world)).isEqualTo(names(leader));
    assertThat(time(leader.getFirst())).isEqualTo(world.now());
  }

  @Test
  void clocksThatAreAheadRetireNoKey() {
    World world = new World(byRelay(1, true), 1).start();
    Machine tharsis = first(world, "tharsis");
    var island = tharsis.gateway().island();
    world.await(
        island.state().propose(new DirectoryCommand.Rotate(CheapCurves.key("new").privateText())));
    assertThat(
            world.runUntil(() -> island.directory().status().rotation().equals("switched"), 60_000))
        .isTrue();

    tharsis.clockErrorMs = 50 * World.DAY;
    world.run(ALARM_MS);

    assertThat(island.directory().status().keys()).hasSize(2);
    assertThat(alarms(world)).containsExactly("tharsis-1");
  }

  @Test
  void anIslandThatWasDownTakesUpTheTimeThatHasPassed() {
    World world = new World(byRelay(3, true), 1).start();
    world.run(1000);
    world.site("tharsis").machines().forEach(Machine::kill);
    world.skip(3 * World.DAY);
    world.site("tharsis").machines().forEach(Machine::start);

    for (int i = 0; i < 100; i++) {
      world.run(100);
      world
          .site("tharsis")
          .machines()
          .forEach(each -> assertThat(time(each)).isEqualTo(world.now()));
    }
    assertThat(alarms(world)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0,3", "1,3", "2,3", "0,-3", "1,-3", "2,-3"})
  void oneWrongClockDoesNotSetANewIslandsTime(int wrong, int days) {
    World world = new World(byRelay(3, true), 1);
    List<Machine> machines = world.site("tharsis").machines();
    machines.get(wrong).clockErrorMs = days * World.DAY;

    world.start().run(ALARM_MS);

    // The wrong one goes by the log, which lags by a commit. Members that hear of an entry under a
    // millisecond apart count from it differently, so it may also lead by that much.
    long latest = world.now() + (long) world.speed;
    assertThat(machines)
        .allSatisfy(each -> assertThat(time(each)).isBetween(world.now() - World.SECOND, latest));
    assertThat(alarms(world)).containsExactly(machines.get(wrong).toString());
  }

  @Test
  void anOperatorAcceptsClocksThatWereCorrected() {
    World world = new World(byRelay(3, true), 1);
    world.site("tharsis").machines().forEach(machine -> machine.clockErrorMs = 5 * World.HOUR);
    world.start().run(1000);
    set(world, leaderFirst(world, 3), 0, false);
    world.run(ALARM_MS);
    assertThat(alarms(world)).hasSize(3);

    Machine any = first(world, "tharsis");
    world.await(any.gateway().island().state().propose(new Timekeeper.Accept()));
    world.run(1000);

    assertThat(alarms(world)).isEmpty();
    assertThat(time(any)).isEqualTo(world.now());
  }

  @ParameterizedTest
  @CsvSource({"1,1,0", "1,1,8000", "3,3,8000", "3,1,8000"})
  void aSlowClockThatIsSetRightAfterAnOutageKeepsNoAlarm(int nodes, int wrong, long afterMs) {
    World world = new World(byRelay(nodes, true), 1).start();
    world.run(ALARM_MS);
    List<Machine> all = world.site("tharsis").machines();
    all.forEach(Machine::kill);
    world.skip(3 * World.HOUR);
    all.subList(0, wrong)
        .forEach(machine -> machine.clockErrorMs = wrong == nodes ? -World.DAY : -World.HOUR);
    all.forEach(Machine::start);
    world.run(afterMs);

    set(world, all, 0, false);
    world.run(ALARM_MS);
    assertThat(alarms(world)).isEmpty();

    set(world, all, World.HOUR, false);
    world.run(ALARM_MS);
    assertThat(alarms(world)).hasSize(nodes);
  }

  /** The readings are those of an outage that was a day longer. */
  @Test
  @KnownBug("slow-clocks-set-too-far")
  void slowClocksThatAreSetTooFarForwardAfterAnOutageAreNamed() {
    World world = startSlowAfterThreeHours(World.DAY);
    List<Machine> all = world.site("tharsis").machines();
    assertThat(alarms(world)).hasSize(3);

    set(world, all, World.DAY, false);
    world.run(ALARM_MS);

    assertThat(alarms(world)).as("slow-clocks-set-too-far").containsAll(names(all));
  }

  /** The readings are those of a shorter outage, and a wrong step after it. */
  @Test
  @KnownBug("slow-clocks-set-right")
  void clocksThatStartSlowByLessThanTheOutageKeepNoAlarmOnceTheyAreRight() {
    World world = startSlowAfterThreeHours(World.HOUR);
    assertThat(alarms(world)).isEmpty();

    set(world, world.site("tharsis").machines(), 0, false);
    world.run(ALARM_MS);

    assertThat(time(first(world, "tharsis"))).isEqualTo(world.now());
    assertThat(alarms(world)).as("slow-clocks-set-right").isEmpty();
  }

  /** The readings are those of machines that were suspended for as long. */
  @Test
  @KnownBug("most-clocks-step-forward")
  void clocksThatStepForwardUnderRunningGatewaysMarkNoFreshAnswerStale() {
    World world = new World(byRelay(3, true), 1).start();
    world.run(ALARM_MS);
    world.space.cutOff("tharsis", true);
    set(world, leaderFirst(world, 3), 3 * World.DAY, false);
    world.run(ALARM_MS);

    assertThat(lookUp(first(world, "tharsis")).stale()).as("most-clocks-step-forward").isFalse();
  }

  private static World startSlowAfterThreeHours(long slowMs) {
    World world = new World(byRelay(3, true), 1).start();
    world.run(ALARM_MS);
    List<Machine> all = world.site("tharsis").machines();
    all.forEach(Machine::kill);
    world.skip(3 * World.HOUR);
    all.forEach(machine -> machine.clockErrorMs = -slowMs);
    all.forEach(Machine::start);
    world.run(ALARM_MS);
    return world;
  }

  @Test
  void aGatewayThatStartsWithItsClockAheadMarksNoFreshAnswerStale() {
    World world = new World(byRelay(3, true), 1).start();
    world.run(ALARM_MS);
    Machine wrong = leaderFirst(world, 3).getLast();

    set(world, List.of(wrong), 3 * World.DAY, true);

    assertThat(lookUp(wrong).stale()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aFastClockBesideOnePeerDatesNoCommandAndHoldsUpNoQuery(boolean powerCut) throws IOException {
    World world = new World(byRelay(3, true), 1).start();
    world.run(ALARM_MS);
    List<Machine> all = leaderFirst(world, 3);
    Machine wrong = all.getLast();
    all.subList(powerCut ? 0 : 1, 3).forEach(Machine::kill);
    wrong.clockErrorMs = 3 * World.DAY;
    wrong.start();
    if (powerCut) {
      all.getFirst().start();
    }
    world.await(wrong.gateway().cluster().joined());
    world.run(1500);

    var soa = Record.newRecord(org.xbill.DNS.Name.fromString("earth."), Type.SOA, DClass.IN);
    byte[] query = Message.newQuery(soa).toWire();
    var reply = wrong.gateway().answerer().answer(query, InetAddress.getLoopbackAddress(), false);
    assertThat(new Message(world.await(reply)).getRcode()).isEqualTo(Rcode.NOERROR);
    var order = new FeedCommand.Hide(List.of(new ZonePattern(Name.of("x.tharsis."))));
    var early = wrong.gateway().island().state().propose(order);
    world.run(100);
    assertThat(early).isCompletedExceptionally();

    world.run(5000);
    world.await(wrong.gateway().island().state().propose(order));
    assertThat(wrong.gateway().island().state().time()).isLessThanOrEqualTo(world.now());
  }

  /** At its second start, its clock is what the island has on record for it. */
  @ParameterizedTest
  @CsvSource({"3,0", "3,2", "5,0"})
  void aGatewayThatStartsWithItsClockAheadAnswersAsSoonAsItHasJoined(int nodes, int wrong) {
    World world = new World(byRelay(nodes, true), 1).start();
    Machine node = leaderFirst(world, nodes).get(wrong);
    for (int starts = 0; starts < 2; starts++) {
      world.run(ALARM_MS);
      node.kill();
      node.clockErrorMs = 3 * World.DAY;
      node.start();
      world.await(node.gateway().cluster().joined());

      assertThat(world.runUntil(node::serves, 2000)).isTrue();
      assertThat(lookUp(node).stale()).isFalse();
      assertThat(time(node)).isLessThan(world.now() + World.SECOND);
    }
  }

  @Test
  void aPeerThatStartsLaterOutvotesAClockThatIsAhead() {
    World world = new World(byRelay(3, true), 1).start();
    world.run(ALARM_MS);
    Machine wrong = leaderFirst(world, 3).get(1);
    Machine late = leaderFirst(world, 3).get(2);
    late.kill();
    wrong.kill();
    wrong.clockErrorMs = 3 * World.DAY;
    wrong.start();
    world.await(wrong.gateway().cluster().joined());
    world.run(200);

    late.start();
    world.await(late.gateway().cluster().joined());

    assertThat(world.runUntil(wrong::serves, 1000)).isTrue();
    assertThat(lookUp(wrong).stale()).isFalse();
  }

  @Test
  void oneSlowClockDoesNotEndTheDoubtOfARightOneAfterAnOutage() {
    World world = new World(byRelay(3, true), 1).start();
    world.run(ALARM_MS);
    world.space.cutOff("tharsis", true);
    List<Machine> all = world.site("tharsis").machines();
    all.forEach(Machine::kill);
    world.skip(3 * World.DAY);
    Machine right = all.getFirst();
    all.get(1).clockErrorMs = -4 * World.DAY;
    all.subList(0, 2).forEach(Machine::start);
    world.await(right.gateway().cluster().joined());
    assertThat(world.runUntil(right::serves, 2500)).isFalse();

    all.getLast().start();
    assertThat(world.runUntil(right::serves, 5000)).isTrue();
    assertThat(lookUp(right).stale()).isTrue();
  }

  @Test
  void anAbsentGatewayDoesNotHelpOneSlowClockToSetTheIslandBack() {
    World world = new World(byRelay(3, true), 1).start();
    world.run(ALARM_MS);
    world.space.cutOff("tharsis", true);
    world.site("tharsis").machines().forEach(Machine::kill);
    world.skip(3 * World.DAY);
    List<Machine> back = world.site("tharsis").machines().subList(0, 2);
    back.forEach(Machine::start);
    world.run(ALARM_MS);

    back.getLast().clockErrorMs = -2 * World.DAY;
    world.run(ALARM_MS);

    for (Machine machine : back) {
      assertThat(lookUp(machine).zones().getFirst().ageMs()).isGreaterThan(3 * World.DAY);
      assertThat(
              machine.alarms().active().stream()
                  .anyMatch(each -> each.kind().equals("wrong-clock")))
          .isEqualTo(machine.clockErrorMs != 0);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {World.MINUTE, World.DAY})
  void aSlowClockThatRanAloneDoesNotSetTheIslandBack(long aloneMs) {
    World world = new World(byRelay(3, true), 1).start();
    world.run(ALARM_MS);
    world.space.cutOff("tharsis", true);
    world.site("tharsis").machines().forEach(Machine::kill);
    world.skip(3 * World.DAY);
    List<Machine> back = world.site("tharsis").machines().subList(0, 2);
    back.forEach(Machine::start);
    world.run(ALARM_MS);
    back.getLast().clockErrorMs = -2 * World.DAY;
    world.run(ALARM_MS);

    back.getFirst().kill();
    world.skip(aloneMs);
    world.run(40_000);
    back.getFirst().start();
    world.run(2 * ALARM_MS);

    assertThat(time(back.getFirst())).isEqualTo(world.now());
    assertThat(lookUp(back.getFirst()).zones().getFirst().ageMs())
        .isGreaterThan(3 * World.DAY + aloneMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFastOriginsAnswerIsAsOldAsTheLightTime(boolean whole) {
    World world = new World(byRelay(1, whole), 1);
    first(world, "earth").clockErrorMs = World.HOUR;
    world.start().run(ALARM_MS);
    answeredTicket(world);

    assertThat(lookUp(first(world, "tharsis")).zones().getFirst().ageMs())
        .isGreaterThanOrEqualTo(World.MINUTE);
  }

  @ParameterizedTest
  @CsvSource({"true,1", "false,1", "true,0", "false,0"})
  void anAnswerIsAsOldAsItsPlannedWaitAtARelay(boolean whole, int daysAhead) {
    Hours first = new Hours(0, World.HOUR, World.DAY, Contact.FOR_EVER);
    Hours later = new Hours(20 * World.HOUR, 21 * World.HOUR, World.DAY, Contact.FOR_EVER);
    Blueprint blueprint =
        WorldTest.islands(1, whole)
            .relay("orbiter")
            .link("earth", "orbiter", first, 64_000, 1000, Noise.NONE)
            .link(
                "orbiter",
                "tharsis",
                new Hours(0, 20 * World.MINUTE, 0, Contact.FOR_EVER),
                64_000,
                10,
                Noise.NONE)
            .link("orbiter", "tharsis", later, 64_000, 10, Noise.NONE);
    World world = new World(blueprint, 1).start();
    answeredTicket(world);
    world.run(25_000);
    first(world, "earth").clockErrorMs = daysAhead * World.DAY;
    world.run(2000);
    addWww(world);
    world.run(10_000);
    world.skip(19 * World.HOUR + 25 * World.MINUTE);

    Machine tharsis = first(world, "tharsis");
    assertThat(world.runUntil(() -> lookUp(tharsis).status() == Answer.Status.OK, 30_000)).isTrue();
    world.run(2000);
    assertThat(lookUp(tharsis).zones().getFirst().ageMs())
        .isBetween(19 * World.HOUR, 20 * World.HOUR);
  }

  @Test
  void anOriginThatWasDownIsFreshOnceItIsHeard() {
    World world = new World(byRelay(1, true), 1).start();
    world.run(ALARM_MS);
    first(world, "earth").kill();
    world.skip(3 * World.DAY);
    first(world, "earth").start();
    world.run(60_000);

    assertThat(lookUp(first(world, "tharsis")).zones().getFirst().ageMs()).isLessThan(World.HOUR);
  }

  /** The plan shows nothing of this wait. */
  @Test
  void anAnswerIsAsOldAsItsUnplannedWaitAtARelay() {
    waitUnplannedAtARelay(24);
  }

  @Test
  void soItIsIfItsStatedTimeHasPassedWhenItArrives() {
    waitUnplannedAtARelay(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void soItIsIfTheReadersOwnClockWasAheadAtTheLastRoundTrip(int hoursAhead) {
    World world = new World(byRelay(1, true), 1).start();
    world.run(ALARM_MS);
    first(world, "tharsis").clockErrorMs = hoursAhead * World.HOUR;
    world.run(30_000);
    first(world, "tharsis").clockErrorMs = 0;
    waitUnplannedAtARelay(world, 24);
  }

  /** Below 30 s the origin takes its clock for right, and above that for stepped. */
  @ParameterizedTest
  @ValueSource(ints = {4, 9, 25, 3600})
  void aFastOriginDatesNoHeartbeatAfterItLeft(int secondsAhead) {
    World world = new World(byRelay(1, true), 1).start();
    world.run(ALARM_MS);
    world.space.cutOff("tharsis", true);
    first(world, "earth").clockErrorMs = (long) (secondsAhead * World.SECOND * world.speed);
    addWww(world);
    world.run(3000);
    world.space.cutOff("earth", true);
    long left = world.now();
    world.skip(20 * World.HOUR);
    world.space.cutOff("tharsis", false);

    Machine tharsis = first(world, "tharsis");
    assertThat(world.runUntil(() -> lookUp(tharsis).status() == Answer.Status.OK, 60_000)).isTrue();
    world.run(2000);
    assertThat(tharsis.gateway().fence().latest().zones().confirmedAt("earth"))
        .isBetween(left - (long) (4000 * world.speed), left);
  }

  /** A restarted gateway's elapsed time lags, and the next leader's makes up for that at once. */
  @Test
  void norDoesOneThatChangesItsLeaderAsItsClocksStepForward() {
    World world = new World(byRelay(3, true), 1).start();
    world.run(ALARM_MS);
    Site earth = world.site("earth");
    Machine restarted = earth.leader().orElseThrow();
    set(world, List.of(restarted), 0, true);
    while (!earth.leader().equals(Optional.of(restarted))) {
      deposeLeader(world, earth);
    }
    world.run(30_000);

    world.space.cutOff("tharsis", true);
    world.run(5000);
    earth.leader().orElseThrow().kill();
    earth.machines().forEach(machine -> machine.clockErrorMs = World.HOUR);
    world.run(5000);
    world.space.cutOff("earth", true);
    long left = world.now();
    world.skip(20 * World.HOUR);
    world.space.cutOff("tharsis", false);
    world.run(60_000);

    assertThat(first(world, "tharsis").gateway().fence().latest().zones().confirmedAt("earth"))
        .isBetween(left - (long) (15_000 * world.speed), left);
  }

  private static void deposeLeader(World world, Site site) {
    Machine old = site.leader().orElseThrow();
    old.pause();
    world.run(3000);
    old.resume();
    world.run(2000);
  }

  private static void waitUnplannedAtARelay(int hoursAhead) {
    World world = new World(byRelay(1, true), 1).start();
    world.run(ALARM_MS);
    waitUnplannedAtARelay(world, hoursAhead);
  }

  private static void waitUnplannedAtARelay(World world, int hoursAhead) {
    world.space.cutOff("tharsis", true);
    first(world, "earth").clockErrorMs = hoursAhead * World.HOUR;
    world.run(2000);
    addWww(world);
    world.run(10_000);
    world.space.cutOff("earth", true);
    world.skip(20 * World.HOUR);
    world.space.cutOff("tharsis", false);

    Machine tharsis = first(world, "tharsis");
    assertThat(world.runUntil(() -> lookUp(tharsis).status() == Answer.Status.OK, 60_000)).isTrue();
    world.run(2000);
    assertThat(lookUp(tharsis).zones().getFirst().ageMs()).isGreaterThan(19 * World.HOUR);
  }

  private static void addWww(World world) {
    addName(world, WWW);
  }

  private static void addName(World world, Name name) {
    var add = List.of(new Rr(name, Type.A, 60, new byte[4]));
    var updater = first(world, "earth").gateway().updater();
    world.await(updater.apply(List.of(new Transaction(WWW.parent(), List.of(), add))));
  }

  private static Answer lookUp(Machine machine) {
    var zones = machine.gateway().fence().latest().zones();
    return Hosts.lookUp(machine, zones, new Question(WWW, Type.A, false));
  }

  private static void set(World world, List<Machine> machines, long errorMs, boolean restart) {
    for (Machine machine : machines) {
      machine.clockErrorMs = errorMs;
      if (restart) {
        machine.kill();
        machine.start();
      }
    }
    assertThat(world.runUntil(() -> world.machines().allMatch(Machine::serves), 10_000)).isTrue();
  }

  private static List<Machine> leaderFirst(World world, int count) {
    Site site = world.site("tharsis");
    return Stream.concat(site.leader().stream(), site.machines().stream())
        .distinct()
        .limit(count)
        .toList();
  }

  private static String answeredTicket(World world) {
    var desk = first(world, "tharsis").gateway().desk();
    String id =
        world.await(desk.issue(TicketHolders.REQUESTERS.getFirst(), WWW, Type.A, false)).id();
    assertThat(world.runUntil(() -> seq(world, id) == 1, 30_000)).isTrue();
    return id;
  }

  private static long seq(World world, String ticket) {
    var counter = first(world, "tharsis").gateway().counter();
    return world.await(counter.ticket(ticket)).slips().getFirst().seq();
  }

  private static long time(Machine machine) {
    return machine.gateway().island().state().clock().now();
  }

  private static List<String> alarms(World world) {
    return world
        .machines()
        .flatMap(machine -> machine.alarms().active().stream())
        .filter(alarm -> alarm.kind().equals("wrong-clock"))
        .map(Alarms.Alarm::subject)
        .toList();
  }

  private static List<String> names(List<Machine> machines) {
    return machines.stream().map(Machine::toString).toList();
  }
}
