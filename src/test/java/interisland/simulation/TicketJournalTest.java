package interisland.simulation;

import static interisland.ticket.Island.host;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.base.store.Folders;
import interisland.base.store.MemoryDisk;
import interisland.cluster.log.SideJournal;
import interisland.dns.Name;
import interisland.federation.trust.CheapCurves;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.node.gateway.Restoration;
import interisland.simulation.Blueprint.Hours;
import interisland.ticket.Journal;
import interisland.ticket.TicketCommand;
import interisland.ticket.TicketIssuer;
import interisland.ticket.TicketReader;
import interisland.ticket.Tickets;
import interisland.zone.file.ZoneFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Tickets that are in the journals alone meet each fault that could lose them. */
class TicketJournalTest {
  private static final int STATE_THREAD = 1;
  private static final int TICKET_THREAD = 5;

  private World world;
  private Site site;
  private List<Machine> nodes;

  private void start(int count) {
    var zone =
        ZoneFiles.parse(
            "earth. 300 IN SOA ns.earth. root.earth. 1 60 60 60 60\nearth. 300 IN NS ns.earth.\n",
            "earth");
    var earth = List.of(new OwnZone(zone, World.DAY));
    world =
        new World(
                new Blueprint()
                    .speed(60)
                    .island(island("earth", 1, earth))
                    .island(island("tharsis", count, List.of()))
                    .link("earth", "tharsis", Hours.ALWAYS, 640_000, 1000, Noise.NONE),
                1)
            .start();
    world.space.cutOff("earth", true);
    world.run(1000);
    site = world.site("tharsis");
    nodes = List.copyOf(site.machines());
  }

  private static Blueprint.Island island(String name, int nodes, List<OwnZone> zones) {
    return new Blueprint.Island(name, nodes, List.of(Name.of(name)), zones, List.of(), true);
  }

  private static CompletableFuture<TicketIssuer.Pending> miss(Machine node, String name) {
    return node.gateway().desk().issue(host(1), Name.of(name), Type.A, false);
  }

  private String ask(Machine node, String name) {
    return world.await(miss(node, name)).id();
  }

  /** No node can fold it until it is resumed or restarted. */
  private String askWithTheLogHeld(Machine node, String name) {
    nodes.forEach(each -> each.life().threads().get(STATE_THREAD).pause());
    long before = world.millis();
    String id = ask(node, name);
    assertThat(world.millis() - before).isLessThan(50);
    return id;
  }

  private TicketReader.Slip slip(Machine node, String id) {
    assertThat(world.runUntil(node::serves, 30_000)).isTrue();
    return world.await(node.gateway().counter().ticket(id)).slips().getFirst();
  }

  private void assertAnsweredOnce(Machine node, String id) {
    assertThat(slip(node, id).seq()).isZero();
    world.space.cutOff("earth", false);
    assertThat(world.runUntil(() -> node.gateway().island().tickets().open() == 0, 60_000))
        .isTrue();
    assertThat(world.await(node.gateway().counter().inbox(host(1), 0, 0)).slips())
        .extracting(TicketReader.Slip::id)
        .containsExactly(id);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void everyNodeGivesTheSameTicketWithNoLogAndAMajorityKeepsIt(int count) {
    start(count);
    String id = askWithTheLogHeld(nodes.getFirst(), "www.earth");
    nodes.forEach(node -> assertThat(ask(node, "www.earth")).isEqualTo(id));
    nodes.forEach(Machine::kill);
    nodes.subList(count / 2, count).forEach(Machine::start);
    assertAnsweredOnce(nodes.getLast(), id);
  }

  @Test
  void aNodeThatNeverHeardOfATicketFindsItAfterItsIssuerDied() {
    start(3);
    site.lan.cut(nodes.get(0).member.address(), nodes.get(2).member.address());
    String id = askWithTheLogHeld(nodes.get(0), "www.earth");
    nodes.get(0).kill();
    nodes.subList(1, 3).forEach(Machine::resume);
    assertAnsweredOnce(nodes.get(2), id);
  }

  @Test
  void aTicketThatNobodyFetchesIsRequestedAfterItsIssuerDied() {
    start(3);
    askWithTheLogHeld(nodes.get(0), "www.earth");
    nodes.get(0).kill();
    nodes.subList(1, 3).forEach(Machine::resume);
    world.run(3000);
    assertThat(nodes.get(1).gateway().island().tickets().open()).isOne();
  }

  @Test
  void theLogGivesTicketsPromptlyWhileNoOtherJournalAnswers() {
    start(3);
    for (int i = 0; i < 1000; i++) {
      ask(nodes.getFirst(), "n" + i + ".earth");
    }
    nodes.subList(1, 3).forEach(each -> each.life().threads().get(TICKET_THREAD).pause());
    long before = world.millis();
    for (int i = 0; i < 20; i++) {
      ask(nodes.getFirst(), "late" + i + ".earth");
    }
    assertThat(world.millis() - before).isLessThan(1000);
  }

  /** The state loops run for a moment in each second, as behind the commands of a drain. */
  @Test
  void foldsKeepUpThoughTheLogSeldomTakesOne() {
    start(3);
    List<CompletableFuture<TicketIssuer.Pending>> misses = new ArrayList<>();
    for (int ms = 0; ms < 16_000; ms += 10) {
      if (ms % 1000 == 0) {
        nodes.forEach(each -> each.life().threads().get(STATE_THREAD).pause());
      } else if (ms % 1000 == 990) {
        nodes.forEach(Machine::resume);
      }
      for (int i = 0; i < 50; i++) {
        Name name = Name.of("n" + misses.size() + ".earth");
        misses.add(nodes.getFirst().gateway().desk().issue(host(i + 1), name, Type.A, false));
      }
      world.run(ms % 1000 == 990 ? 2 : 10);
    }
    world.run(50);
    assertThat(misses.stream().filter(miss -> miss.state() != Future.State.SUCCESS).count())
        .isZero();
  }

  @Test
  void theLeaderKnowsThatAnothersFoldsLag() {
    start(3);
    Machine leader = site.leader().orElseThrow();
    Machine issuer = nodes.get((nodes.indexOf(leader) + 1) % 3);
    issuer.life().threads().get(STATE_THREAD).pause();
    for (int i = 0; i < 13_000; i++) {
      var _ =
          issuer.gateway().desk().issue(host(i % 50 + 1), Name.of("n" + i + ".earth"), 1, false);
      if (i % 50 == 0) {
        world.run(10);
      }
    }
    Tickets tickets = leader.gateway().island().tickets();
    assertThat(world.runUntil(tickets::foldsLag, 3000)).isTrue();
    issuer.resume();
    assertThat(world.runUntil(() -> !tickets.foldsLag(), 3000)).isTrue();
  }

  @Test
  void noGatewayCountsAnAnswerThatAnotherInboxMayLack() {
    start(3);
    ask(nodes.getFirst(), "www.earth");
    world.run(1000);
    Machine leader = site.leader().orElseThrow();
    Tickets tickets = leader.gateway().island().tickets();
    world.space.cutOff("earth", false);
    assertThat(
            world.runUntil(() -> leader.gateway().island().partials().requestsSent() > 0, 60_000))
        .isTrue();
    List<Machine> others = nodes.stream().filter(node -> !node.equals(leader)).toList();
    others.forEach(node -> node.life().threads().get(STATE_THREAD).pause());
    assertThat(world.runUntil(() -> tickets.open() == 0, 60_000)).isTrue();

    var shown = tickets.shownOpen(leader.gateway().fence());
    world.run(5);
    assertThat(shown).isNotDone();
    others.forEach(Machine::resume);
    assertThat(world.await(shown)).isZero();
  }

  @Test
  void whileTheLogIsStuckANewMissIsRefusedAndNotLeftWithoutAReply() {
    start(3);
    nodes.forEach(Machine::stallRaft);
    world.run(3500);

    assertThat(miss(nodes.getFirst(), "www.earth")).isCompletedExceptionally();

    nodes.forEach(Machine::resume);
    world.run(1000);
    assertThat(ask(nodes.getFirst(), "www.earth")).isNotEmpty();
  }

  @Test
  void aMinorityShowsNoTicket() {
    start(5);
    nodes.subList(2, 5).forEach(Machine::kill);
    var ticket = miss(nodes.getFirst(), "www.earth");
    world.run(15_000);
    assertThat(ticket).isCompletedExceptionally();
  }

  @Test
  void aBackupHoldsTheTicketsThatWereJustShown() {
    start(3);
    for (int i = 0; i < 1000; i++) {
      ask(nodes.get(1), "n" + i + ".earth");
    }
    String id = ask(nodes.get(1), "www.earth");
    assertThat(nodes.get(1).gateway().island().tickets().issued()).isLessThan(1001);
    try (var pinned = world.await(nodes.getFirst().gateway().cluster().pinCheckpoint())) {
      String lost = ask(nodes.get(2), "late.earth");
      site.restore(Operator.copy(pinned.folder()), nodes, 1000);
      assertThat(slip(nodes.get(2), id).question().name()).isEqualTo(Name.of("www.earth"));
      assertThat(ask(nodes.get(2), "www.earth")).isEqualTo(id);
      assertThat(ask(nodes.get(2), "late.earth")).isNotEqualTo(lost);
    }
  }

  @Test
  void salvageKeepsWhatTheSurvivorsJournalHolds() {
    start(3);
    String id = askWithTheLogHeld(nodes.get(0), "www.earth");
    world.run(10);
    nodes.forEach(Machine::kill);
    Machine survivor = nodes.get(1);
    var salvaged = Restoration.salvage("tharsis", survivor.disk, CheapCurves.INSTANCE);
    site.restore(Operator.copy(salvaged.checkpoint()), List.of(survivor), 1000);
    assertThat(slip(survivor, id).question().name()).isEqualTo(Name.of("www.earth"));
  }

  @Test
  void aNodeWithAnEmptyDiskCountsOnlyOnceItsTicketsAreInTheLog() {
    start(5);
    List<Machine> followers = new ArrayList<>(nodes);
    followers.remove(site.leader().orElseThrow());
    Machine issuer = followers.get(0);
    Machine wiped = followers.get(1);
    Machine third = followers.get(2);
    for (Machine other : nodes) {
      if (other != wiped && other != third) {
        site.lan.cut(issuer.member.address(), other.member.address());
      }
    }
    String id = ask(issuer, "www.earth");
    // The issuer is heard, so the third holder leaves the folding to it, and it cannot.
    wiped.kill();
    wiped.disk = new MemoryDisk();
    wiped.start();
    assertThat(world.runUntil(wiped::serves, 4000)).isTrue();
    issuer.kill();
    third.kill();
    assertAnsweredOnce(wiped, id);
  }

  @Test
  void aNodeThatLostItsJournalCountsOnlyOnceItHasCaughtUp() {
    start(3);
    site.lan.cut(nodes.get(0).member.address(), nodes.get(2).member.address());
    String id = askWithTheLogHeld(nodes.get(0), "www.earth");
    nodes.forEach(Machine::kill);
    Machine harmed = nodes.get(1);
    Folders.delete(harmed.disk.root().resolve("tickets"));
    nodes.subList(1, 3).forEach(Machine::start);
    assertThat(world.runUntil(() -> nodes.stream().anyMatch(Machine::serves), 10_000)).isFalse();
    assertThat(harmed.alarms().active()).map(Alarms.Alarm::kind).contains("untrusted-folder");

    site.lan.heal();
    nodes.get(0).start();
    assertAnsweredOnce(harmed, id);
    world.run(2000);
    assertThat(harmed.alarms().active()).isEmpty();
    harmed.kill();
    assertThat(SideJournal.mark(harmed.disk)).exists();
    assertThat(Journal.damage(harmed.disk)).isEmpty();
  }

  @Test
  void ticketsOutliveEveryMemberThatJournaledThem() {
    start(1);
    Machine old = nodes.getFirst();
    Machine next = site.addMachine();
    next.start();
    ask(old, "first.earth");
    world.await(old.gateway().cluster().add(next.member));
    assertThat(world.runUntil(next::serves, 10_000)).isTrue();
    var removal = next.gateway().cluster().remove(old.member.name());
    List<CompletableFuture<TicketIssuer.Pending>> asked = new ArrayList<>();
    while (!removal.isDone()) {
      asked.add(miss(old, "n" + asked.size() + ".earth"));
      world.run(5);
    }
    old.kill();
    var shown = asked.stream().filter(each -> each.isDone() && !each.isCompletedExceptionally());
    assertThat(shown).isNotEmpty().allSatisfy(each -> slip(next, each.join().id()));
  }

  @Test
  void askingAgainAndPollingWriteNothing() {
    start(3);
    String id = ask(nodes.getFirst(), "www.earth");
    world.run(1000);
    // The island's own upkeep writes an entry now and then.
    long before = nodes.getFirst().gateway().island().state().position();
    nodes.forEach(node -> node.killAtWrite(30));
    for (int i = 0; i < 100; i++) {
      Machine node = nodes.get(i % 3);
      assertThat(ask(node, "www.earth")).isEqualTo(id);
      assertThat(slip(node, id).seq()).isZero();
      assertThat(world.await(node.gateway().counter().inbox(host(1), 0, 0)).slips()).isEmpty();
    }
    assertThat(nodes).allMatch(Machine::isUp);
    assertThat(nodes.getFirst().gateway().island().state().position()).isLessThan(before + 5);
  }

  @Test
  void aLimitHoldsThoughAllNodesIssueAtOnce() {
    start(3);
    var state = nodes.getFirst().gateway().island().state();
    world.await(state.propose(new TicketCommand.SetLimit(600)));
    world.run(100);
    var asked =
        IntStream.range(0, 3000).mapToObj(i -> miss(nodes.get(i % 3), "n" + i + ".earth")).toList();
    world.run(3000);
    assertThat(asked).allMatch(CompletableFuture::isDone);
    assertThat(asked.stream().filter(each -> !each.isCompletedExceptionally())).hasSize(600);
  }
}
