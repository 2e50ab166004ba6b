package interisland.simulation;

import static interisland.simulation.WorldTest.byRelay;
import static interisland.simulation.WorldTest.first;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import interisland.base.health.Alarms;
import interisland.cluster.state.Timekeeper;
import interisland.dns.Name;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.trust.CheapCurves;
import interisland.ticket.Question;
import interisland.zone.lookup.Answer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Type;

/** Wrong clocks, on one gateway and on all, while they run and when they start. */
class ClockTest {
  private static final Name WWW = Name.of("www.earth.");
  private static final long ALARM_MS = 8000;

  @ParameterizedTest
  @CsvSource({"3,1,false", "3,3,false", "3,3,true", "1,1,false", "1,1,true"})
  void clocksThatAreAheadExpireNoTicket(int nodes, int wrong, boolean restart) {
    World world = new World(byRelay(nodes, false), 1).start();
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

    // The wrong one goes by the log, which is out by a commit.
    assertThat(machines)
        .allSatisfy(each -> assertThat(time(each)).isCloseTo(world.now(), within(World.SECOND)));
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
