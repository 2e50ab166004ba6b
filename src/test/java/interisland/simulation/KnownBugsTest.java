package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import interisland.KnownBug;
import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.store.DamagedException;
import interisland.base.store.Keyspace;
import interisland.base.store.MemoryDisk;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.node.gateway.Restoration;
import interisland.origin.update.Applied;
import interisland.origin.update.Transaction;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.feed.FeedCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.ticket.Question;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Open bugs that show in whole gateways. Each test asserts what is right. */
class KnownBugsTest {
  private static final Name EARTH = Name.of("earth.");
  private static final Name CHILD = Name.of("child.earth.");
  private static final Name WWW = Name.of("www.earth.");

  private World world;

  @Test
  @KnownBug("K22")
  void anIslandThatIsFormedAgainShowsNoOlderSerialBeforeItHearsANeighbour() {
    formAgainInABlackout();
    assertThat(shownSerials()).as("K22").allMatch(serial -> Serials.isAtLeast(serial, 278));
  }

  @Test
  @KnownBug("K12")
  void anIslandThatIsFormedAgainTakesNoUpdateBeforeItHearsANeighbour() {
    formAgainInABlackout();
    assertThat(apply(addresses(EARTH, "new", 1)).count()).as("K12").isZero();
  }

  @Test
  @KnownBug("K23")
  void aRestoreShowsNoOlderSerialOfAZoneThatOutranTheLeap() {
    start(1);
    Path backup = backUp();
    long backedUpAt = world.now();
    int shown = 500_000_000;
    raiseSerial(shown);

    Site earth = world.site("earth");
    earth.restore(backup, earth.machines(), Restoration.leapAfter(world.now() - backedUpAt));
    // Long enough to hear from Mars, which holds the later serial.
    world.run(40_000);
    assertThat(shownSerials()).as("K23").allMatch(serial -> Serials.isAtLeast(serial, shown));
  }

  @Test
  @KnownBug("K76")
  void aGatewayThatStartsOnAFullDiskAnswersLookups() {
    start(1);
    Machine node = machine("earth");
    node.kill();
    node.disk.setFreeBytes(32 << 20);
    node.start();
    boolean served = world.runUntil(node::serves, 30_000);

    node.disk.setFreeBytes(1L << 40);
    assertThat(world.runUntil(node::serves, 30_000)).isTrue();
    assertThat(served).as("K76").isTrue();
  }

  /** An exception that leaves a loop's task ends the process, and here the run. */
  @Test
  @KnownBug("K75")
  void damageThatTheLeaderMeetsWhileItSendsHistoryEndsNoProcess() {
    world = new World(linked(island("earth", 1), island("mars", 1, "earth.")), 1);
    RottingDisk disk = new RottingDisk(machine("earth").disk);
    machine("earth").realFiles = disk.asDisk();
    world.start().run(10_000);
    // The second waits for the sender's next turn, which is outside any command.
    apply(addresses(EARTH, "first", 1));
    apply(addresses(EARTH, "second", 1));

    disk.failNextScanOfHistory();
    Throwable uncaught = catchThrowable(() -> world.run(10_000));
    assertThat(disk.hasFailed()).isTrue();
    if (uncaught != null) {
      assertThat(uncaught).isInstanceOf(DamagedException.class);
    }
    assertThat(uncaught).as("K75").isNull();
  }

  @Test
  @KnownBug("K71")
  void aLargeUpdateDoesNotWaitForOneWhoseGatewayRanOutOfDisk() {
    start(3);
    Machine full = follower("earth");
    Machine leader = world.site("earth").leader().orElseThrow();
    var _ = full.gateway().updater().apply(List.of(addresses(EARTH, "lost", 40_000)));
    var ledger = leader.gateway().island().ledger();
    assertThat(world.scheduler.runUntil(() -> ledger.piece(EARTH, 1, 0) != null, 5000)).isTrue();
    full.disk.setFreeBytes(0);
    world.run(2000);

    long began = world.millis();
    var next = leader.gateway().updater().apply(List.of(addresses(EARTH, "next", 20_000)));
    assertThat(world.await(next).count()).isOne();
    assertThat(world.millis() - began).as("K71").isLessThan(4000);
  }

  @Test
  @KnownBug("K102")
  void aPlannedBlackoutRaisesNoAlarmAboutHistory() {
    var daily = new Hours(0, World.DAY, 40 * World.DAY, Contact.FOR_EVER);
    world =
        new World(
                new Blueprint()
                    .island(island("earth", 1))
                    .island(island("mars", 1, "earth."))
                    .link("earth", "mars", daily, 640_000, 100, Noise.NONE),
                1)
            .start();
    world.run(10_000);
    world.skip(2 * World.DAY);
    apply(addresses(EARTH, "new", 1));
    world.skip(30 * World.DAY);
    world.run(180_000);
    assertThat(machine("earth").alarms().active())
        .extracting(Alarms.Alarm::kind)
        .as("K102")
        .doesNotContain("history-held");
  }

  @Test
  @KnownBug("K104")
  void theStatusCountsWhatARelayStillHoldsAfterAnUnplannedCut() {
    world =
        new World(
                new Blueprint()
                    .speed(60)
                    .island(island("earth", 1))
                    .island(island("mars", 1, "earth."))
                    .relay("orbiter")
                    .link("earth", "orbiter", Hours.ALWAYS, 64_000, 1000, Noise.NONE)
                    .link("orbiter", "mars", Hours.ALWAYS, 8000, 1000, Noise.NONE),
                1)
            .start();
    world.run(10_000);
    world.space.cutOff("mars", true);
    int written = 200;
    for (int i = 0; i < written; i++) {
      apply(addresses(EARTH, "n" + i + "-", 20));
      world.run(300);
    }

    world.space.cutOff("mars", false);
    assertThat(world.scheduler.runUntil(() -> sequenceAtMars() >= written / 4, 300_000)).isTrue();
    long left = written - sequenceAtMars();
    assertThat(left).isGreaterThan(written / 2);
    assertThat(gateway("mars").island().feeds().status().origins().getFirst().transactionsBehind())
        .as("K104")
        .isGreaterThan(left / 2);
  }

  /** Earth keeps a zone below the one that moves, and its reply for that apex speaks of both. */
  @Test
  @KnownBug("K103")
  void aReplyThatCrossesAMoveRaisesNoAlarm() {
    Name farm = Name.of("farm.earth.");
    var own = Stream.of(EARTH, farm).map(apex -> new OwnZone(zone(apex, 1), World.DAY)).toList();
    world =
        new World(
                linked(island("luna", 1), island("mars", 1))
                    .island(
                        new Blueprint.Island(
                            "earth", 1, List.of(EARTH, farm), own, List.of(), true))
                    .link("earth", "mars", Hours.ALWAYS, 640_000, 5000, Noise.NONE),
                1)
            .start();
    world.run(30_000);
    var requester = TicketHolders.REQUESTERS.getFirst();
    world.await(gateway("mars").desk().issue(requester, farm, Type.A, false));
    world.run(7000);

    List<Party> parties = new ArrayList<>();
    Map<String, List<Name>> suffixes =
        Map.of("luna", List.of(Name.of("luna."), EARTH), "earth", List.of(farm));
    for (Party old : world.federation().parties()) {
      List<Name> now = suffixes.getOrDefault(old.name(), old.suffixes());
      parties.add(new Party(old.name(), old.number(), old.kind(), now, old.keys()));
    }
    var move = new DirectoryCommand.Replace(new Federation(parties, world.federation().contacts()));
    world.machines().forEach(each -> world.await(each.gateway().island().state().propose(move)));
    world.run(30_000);
    assertThat(machine("mars").alarms().active())
        .extracting(Alarms.Alarm::kind)
        .as("K103")
        .doesNotContain("foreign-zone");
  }

  /** Mars hears of the order and Luna does not. After the restore, Earth hears Luna first. */
  @Test
  @KnownBug("hide-unheard-after-restore")
  void aRestoredOriginSendsNoZoneThatItHidAfterItsBackup() {
    world =
        new World(
                linked(earthWithChild(), island("mars", 1, "earth."))
                    .speed(60)
                    .island(island("luna", 1, "earth.", "*.earth."))
                    .link("earth", "luna", Hours.ALWAYS, 2_000_000, 100, Noise.NONE),
                1)
            .start();
    world.run(20_000);
    Path backup = backUp();
    world.space.cutOff("luna", true);
    order("earth", new FeedCommand.Hide(List.of(new ZonePattern(CHILD))));
    world.run(20_000);

    world.space.cutOff("mars", true);
    restore(backup);
    Transaction secret = addresses(CHILD, "secret", 1);
    assertThat(apply(secret).count()).isOne();
    world.space.cutOff("luna", false);
    world.run(40_000);
    order("luna", new FeedCommand.Adopt("earth"));
    world.run(40_000);
    assertThat(status("luna", secret.adds().getFirst().owner()))
        .as("hide-unheard-after-restore")
        .isNotEqualTo(Answer.Status.OK);
  }

  @Test
  @KnownBug("K28")
  void aMemberWhoseCheckpointHasAWrongRowIsRefilledWhileAnotherIsStillACopy() {
    world = new World(new Blueprint().island(island("earth", 3)), 1).start();
    world.run(2000);
    Machine copy = follower("earth");
    List<Machine> others = new ArrayList<>(world.site("earth").machines());
    others.removeAll(List.of(copy, world.site("earth").leader().orElseThrow()));
    Machine odd = others.getFirst();
    byte[] row = Keyspace.TICKET.key(200).toBytes();
    copy.kill();
    copy.disk = new MemoryDisk();
    odd.gateway().island().state().store().put(row, new byte[1]);
    world.await(odd.gateway().cluster().pinCheckpoint()).close();
    copy.start();

    world.run(200_000);
    assertThat(world.site("earth").machines()).allMatch(Machine::serves);
    assertThat(odd.alarms().active())
        .extracting(Alarms.Alarm::kind)
        .containsAnyOf("members-differ", "astray");
    assertThat(odd.gateway().island().state().store().get(row)).as("K28").isNull();
  }

  /** A refusal would be right too, as it is for {@code zone add}. */
  @Test
  @KnownBug("resolver-past-the-leaps")
  void aResolverThatIsAddedAgainAfterARestoreRepeatsNoSerial() {
    world = new World(new Blueprint().island(island("earth", 1)), 1).start();
    world.run(10_000);
    var open =
        new OutsideCommand.Open(new WayOut(CHILD, Servers.RESOLVER, World.DAY, 300, 99, List.of()));
    order("earth", open);
    order("earth", new OutsideCommand.Close(CHILD));
    for (int i = 0; i < 2; i++) {
      world.site("earth").restore(backUp(), world.site("earth").machines(), 1 << 30);
      world.run(40_000);
    }

    Path backup = backUp();
    List<Integer> shown = new ArrayList<>();
    for (int life = 0; life < 2; life++) {
      Throwable failure = catchThrowable(() -> order("earth", open));
      if (failure == null) {
        shown.add(Serials.of(gateway("earth").fence().latest().zones().get(CHILD).soa()));
      } else {
        assertThat(failure).hasCauseInstanceOf(Refusal.class);
      }
      restore(backup);
    }
    assertThat(shown).as("resolver-past-the-leaps").doesNotHaveDuplicates();
  }

  /** Earth takes Luna's suffix in a blackout. Mars hears only of the removal. */
  @Test
  @KnownBug("removed-before-the-move")
  void aZoneIsNotDeniedThoughItsOldOriginRemovesItBeforeItHearsOfTheMove() {
    Name kept = Name.of("luna.");
    var own = List.of(new OwnZone(zone(CHILD, 1), World.DAY));
    world =
        new World(
                linked(island("earth", 1), island("mars", 1, "earth.", "*.earth."))
                    .island(
                        new Blueprint.Island("luna", 1, List.of(kept, CHILD), own, List.of(), true))
                    .link("luna", "mars", Hours.ALWAYS, 2_000_000, 100, Noise.NONE),
                1)
            .start();
    world.run(10_000);
    Name name = Name.of("www." + CHILD);
    assertThat(status("mars", name)).isEqualTo(Answer.Status.OK);

    world.space.cutOff("earth", true);
    Party old = world.federation().party("luna");
    Party luna = new Party("luna", old.number(), old.kind(), List.of(kept), old.keys());
    order(
        "earth",
        new DirectoryCommand.Introduce(new Federation(List.of(luna), List.of()), false, false));
    order("luna", new OwnZoneCommand.Remove(CHILD));
    world.run(10_000);
    assertThat(status("mars", name))
        .as("removed-before-the-move")
        .isIn(Answer.Status.OK, Answer.Status.MISS);
  }

  private Path backUp() {
    try (var pinned = world.await(gateway("earth").cluster().pinCheckpoint())) {
      return Operator.copy(pinned.folder());
    }
  }

  private void restore(Path backup) {
    world.site("earth").restore(backup, world.site("earth").machines(), 1000);
    world.run(40_000);
  }

  private void order(String island, Command<?> command) {
    world.await(gateway(island).island().state().propose(command));
  }

  private Answer.Status status(String island, Name name) {
    Zones zones = gateway(island).fence().latest().zones();
    return Lookup.answer(zones, name, Type.A, world.now()).status();
  }

  private static Blueprint.Island earthWithChild() {
    var own = Stream.of(EARTH, CHILD).map(apex -> new OwnZone(zone(apex, 1), World.DAY)).toList();
    return new Blueprint.Island("earth", 1, List.of(EARTH), own, List.of(), true);
  }

  private void start(int earthNodes) {
    world = new World(linked(island("earth", earthNodes), island("mars", 1, "earth.")), 1).start();
    world.run(10_000);
  }

  /** Earth shows serial 278, loses its disk, and is formed from its zone file at serial 1. */
  private void formAgainInABlackout() {
    start(1);
    raiseSerial(278);
    world.space.cutOff("mars", true);
    Machine node = machine("earth");
    node.kill();
    node.disk = new MemoryDisk();
    Genesis old = node.site.genesis(world.federation());
    node.site.found(
        new Genesis(
            "earth",
            world.now(),
            old.voters(),
            old.federation(),
            old.keys(),
            old.zones(),
            old.replicate(),
            old.secret(),
            old.ticketsPerAddress()),
        List.of());
    world.start().run(10_000);
  }

  private void raiseSerial(int serial) {
    apply(new Transaction(EARTH, List.of(), List.of(zone(EARTH, serial).soa())));
    world.run(10_000);
    assertThat(shownSerials()).containsExactly(serial);
    assertThat(sequenceAtMars()).isOne();
  }

  /** Empty if Earth withholds its zone. */
  private List<Integer> shownSerials() {
    Answer answer = lookUp(machine("earth"));
    return answer.status() == Answer.Status.OK
        ? List.of(answer.zones().getFirst().serial())
        : List.of();
  }

  private Answer lookUp(Machine machine) {
    Zones zones = world.await(machine.gateway().fence().read()).zones();
    return Hosts.lookUp(machine, zones, new Question(WWW, Type.A, false));
  }

  private long sequenceAtMars() {
    return gateway("mars").island().state().view().zones().get(EARTH).head().sequence();
  }

  private Applied apply(Transaction transaction) {
    return world.await(gateway("earth").updater().apply(List.of(transaction)));
  }

  private Machine follower(String island) {
    Site site = world.site(island);
    Machine leader = site.leader().orElseThrow();
    return site.machines().stream().filter(each -> !each.equals(leader)).findFirst().orElseThrow();
  }

  private Machine machine(String island) {
    return world.site(island).machines().getFirst();
  }

  private Gateway gateway(String island) {
    return machine(island).gateway();
  }

  private static Transaction addresses(Name apex, String prefix, int count) {
    return new Transaction(
        apex,
        List.of(),
        IntStream.range(0, count)
            .mapToObj(i -> new Rr(Name.of(prefix + i + "." + apex), Type.A, 60, new byte[4]))
            .toList());
  }

  private static Blueprint linked(Blueprint.Island one, Blueprint.Island other) {
    return new Blueprint()
        .island(one)
        .island(other)
        .link(one.name(), other.name(), Hours.ALWAYS, 2_000_000, 100, Noise.NONE);
  }

  private static Blueprint.Island island(String name, int nodes, String... replicate) {
    Name apex = Name.of(name + ".");
    return new Blueprint.Island(
        name,
        nodes,
        List.of(apex),
        List.of(new OwnZone(zone(apex, 1), World.DAY)),
        Stream.of(replicate).map(ZonePattern::of).toList(),
        true);
  }

  private static Zone zone(Name apex, int serial) {
    return ZoneFiles.parse(
        "$ORIGIN %s\n$TTL 60\n@ SOA ns root %d 60 60 60 60\n@ NS ns.test.\nwww A 10.0.0.1\n"
            .formatted(apex, serial),
        "zone");
  }
}
