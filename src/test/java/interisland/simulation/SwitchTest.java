package interisland.simulation;

import static interisland.ticket.Island.host;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Alarms;
import interisland.base.store.Keyspace;
import interisland.base.store.MemoryDisk;
import interisland.cluster.raft.SwitchStage;
import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.federation.trust.CheapCurves;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.node.gateway.Restoration;
import interisland.origin.update.Applied;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.ticket.TicketReader;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** An island's switch to the {@link NextVersion}, while its link is down and tickets are open. */
class SwitchTest {
  private static final Name THARSIS = Name.of("tharsis.");
  private static final byte[] ROW = Keyspace.TICKET.key(200).toBytes();
  private static final int SEEDS = 40;

  private World world;
  private Site site;
  private List<Machine> nodes;
  private final List<Rr> saved = new ArrayList<>();
  private final List<String> tickets = new ArrayList<>();
  private int names;
  private int shownSerial;

  private void start(int count, long seed) {
    world =
        new World(
            new Blueprint()
                .island(island("earth", 1))
                .island(island("tharsis", count))
                .link("earth", "tharsis", Hours.ALWAYS, 640_000, 1000, Noise.NONE),
            seed);
    site = world.site("tharsis");
    site.hasNextVersion = true;
    world.start();
    world.space.cutOff("earth", true);
    nodes = List.copyOf(site.machines());
    saved.clear();
    tickets.clear();
    shownSerial = 0;
    load(1000);
  }

  private static Blueprint.Island island(String name, int nodes) {
    String text =
        "%s. 300 IN SOA ns.test. root.test. 1 60 60 60 60\n%1$s. 300 IN NS ns.test.\n"
            .formatted(name);
    var own = List.of(new OwnZone(ZoneFiles.parse(text, name), World.DAY));
    return new Blueprint.Island(name, nodes, List.of(Name.of(name)), own, List.of(), true);
  }

  @Test
  void everyPromiseHoldsWhileIslandsSwitchUnderRandomFaults() {
    List<String> failures = new ArrayList<>();
    new Campaign().run(Trial.FIRST_SWITCHING_SEED, SEEDS, 2, failures::add);
    assertThat(failures).as("replay one with bin/simulate SEED").isEmpty();
  }

  /** The victim is a member's index, or -1 for all. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1", "3, 0", "3, 1", "3, 2", "3, -1", "5, -1"})
  void aPowerCutAtAnyWriteLosesNothing(int count, int victim) {
    int cuts = 0;
    for (int write = 1; ; write++) {
      start(count, 1);
      Machine trigger = nodes.get(Math.max(victim, 0));
      Life first = trigger.life();
      nodes.forEach(node -> node.next.mostConversionMs = 40);
      trigger.killAtWrite(write);
      var _ = nodes.getFirst().gateway().orderSwitch();
      while (first.isAlive()) {
        act();
        world.scheduler.runUntil(() -> !first.isAlive(), 20);
      }
      if (!trigger.wasKilledAtWrite()) {
        break;
      }
      cuts++;
      if (victim < 0) {
        nodes.forEach(Machine::kill);
      }
      load(write % 3 == 0 ? 3000 : 200);
      nodes.forEach(Machine::start);
      finishSwitch();
      assertNothingLost();
    }
    assertThat(cuts).isGreaterThan(30);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void lookupsGoOnDuringALongConversionAndNothingElseTakesEffect(int count) {
    start(count, 2);
    order();
    nodes.forEach(node -> node.next.goodConversions = 0);
    await(() -> nodes.stream().allMatch(node -> alarms(node).contains("upgrade-failed")));
    long position = state(nodes.getFirst()).position();

    Machine spare = site.addMachine();
    spare.start();
    assertThat(world.await(update(nodes.getLast())).refusal()).hasMessageContaining("switching");
    assertThatThrownBy(() -> world.await(nodes.getFirst().gateway().cluster().add(spare.member)))
        .isNotNull();
    nodes.forEach(Machine::kill);
    nodes.forEach(Machine::start);
    await(() -> nodes.stream().allMatch(node -> node.gateway().fence().mayAnswer()));
    load(3000);
    assertThat(nodes).allMatch(node -> state(node).position() == position && read(node) != null);

    nodes.forEach(node -> node.next.goodConversions = -1);
    finishSwitch();
    assertNothingLost();
    assertThat(site.voters()).isEqualTo(nodes);
    await(spare::hasSwitched);
  }

  @Test
  void theMembersHandOverTogether() {
    start(3, 3);
    nodes.getLast().next.mostConversionMs = 20_000;
    order();
    await(() -> nodes.stream().anyMatch(Machine::hasSwitched));
    long first = world.millis();
    await(() -> nodes.stream().allMatch(Machine::hasSwitched));
    assertThat(world.millis() - first).isLessThan(600);
  }

  @Test
  void anOrderIsRefusedUnlessEveryMemberIsUpOnTheNewPackageAndPassesItsTrial() {
    start(3, 4);
    Machine odd = nodes.getLast();
    odd.kill();
    world.run(2000);
    assertRefused("tharsis-3 is not heard");

    site.hasNextVersion = false;
    odd.start();
    await(odd::serves);
    world.run(1000);
    assertRefused("tharsis-3 lacks the new package");
    assertThatThrownBy(() -> world.await(odd.gateway().orderSwitch()))
        .hasMessageContaining("no later version");

    site.hasNextVersion = true;
    odd.kill();
    odd.start();
    await(odd::serves);
    world.run(1000);
    odd.next.goodConversions = 0;
    assertRefused("failed on tharsis-3: a row cannot be converted");

    odd.next.goodConversions = -1;
    odd.disk.setFreeBytes(100 << 20);
    assertRefused("failed on tharsis-3: its disk has 100 MiB free");

    odd.disk.setFreeBytes(1L << 40);
    world.run(2000);
    state(odd).store().put(ROW, new byte[1]);
    assertRefused("tharsis-1 and tharsis-3 differ in TICKET/200");
  }

  @Test
  void aMemberWhoseFinalStateDiffersIsRefilled() {
    start(3, 5);
    Machine odd = nodes.getLast();
    order();
    state(odd).store().put(ROW, new byte[1]);
    finishSwitch();
    assertThat(odd.next.conversions).as("only the trial").isOne();
    assertThat(state(odd).store().get(ROW)).isNull();
    assertNothingLost();
  }

  @Test
  void nobodyConvertsUntilAMajorityAgreesAndASalvageEndsTheWait() {
    start(2, 6);
    order();
    state(nodes.getLast()).store().put(ROW, new byte[1]);
    load(20_000);
    assertThat(nodes).allMatch(node -> node.next.conversions == 1 && !node.hasSwitched());

    Machine right = nodes.getFirst();
    long position = state(right).position();
    right.kill();
    var salvaged = Restoration.salvage("tharsis", right.disk, CheapCurves.INSTANCE);
    assertThat(salvaged.position()).isEqualTo(position);
    site.restore(Operator.copy(salvaged.checkpoint()), List.of(right), 1000);
    await(right::serves);
    assertThat(world.await(update(right)).refusal()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"down", "empty", "copy", "snapshot"})
  void aMemberThatHasMissedTheSwitchFollowsItsPeers(String how) {
    start(3, 7);
    Machine late = nodes.getLast();
    MemoryDisk before = how.equals("copy") ? late.disk.copy() : late.disk.snapshot();
    order();
    if (how.equals("down")) {
      late.kill();
    }
    await(() -> nodes.stream().filter(Machine::isUp).filter(Machine::hasSwitched).count() > 1);
    load(4000);
    if (!how.equals("down")) {
      late.kill();
      late.disk = how.equals("empty") ? new MemoryDisk() : before;
    }
    late.start();
    finishSwitch();
    assertNothingLost();
  }

  @Test
  void aMemberThatHasMissedTheSwitchStillCountsWhenAnotherLosesItsDisk() {
    start(3, 9);
    order();
    nodes.get(2).kill();
    await(() -> nodes.subList(0, 2).stream().allMatch(node -> node.hasSwitched() && node.serves()));
    load(2000);
    nodes.get(1).kill();
    nodes.get(1).disk = new MemoryDisk();
    nodes.forEach(Machine::start);
    finishSwitch();
    assertNothingLost();
  }

  /** It alone shares the last updates with the member that is down. */
  @Test
  void aSnapshotFromBeforeTheSwitchDoesNotPassForAMemberThatLags() {
    start(3, 10);
    MemoryDisk before = nodes.get(1).disk.snapshot();
    finishSwitch();
    load(2000);
    nodes.get(2).kill();
    load(2000);
    nodes.forEach(Machine::kill);
    nodes.get(1).disk = before;
    nodes.subList(1, 3).forEach(Machine::start);
    assertThat(world.runUntil(() -> nodes.stream().anyMatch(Machine::serves), 20_000)).isFalse();
    assertThat(alarms(nodes.get(1))).contains("untrusted-folder");
    nodes.get(0).start();
    finishSwitch();
    assertNothingLost();
  }

  @Test
  void aMemberThatAgreedCanFinishWithOnlyOneSwitchedPeer() {
    start(3, 8);
    order();
    nodes.get(2).kill();
    // It has converted, but never hears that its peer has.
    Machine second = nodes.get(1);
    second.next.mostConversionMs = 1;
    nodes.get(0).next.atStep =
        () -> {
          if (second.next.conversions == 2) {
            site.lan.cut(nodes.get(0).member.address(), second.member.address());
          }
        };
    await(nodes.get(0)::hasSwitched);
    assertThat(second.hasSwitched()).isFalse();
    second.kill();
    site.lan.heal();
    second.start();
    await(() -> second.hasSwitched() && second.serves());
    assertThat(second.next.conversions).isEqualTo(3);
    nodes.get(2).start();
    finishSwitch();
    assertNothingLost();
  }

  private void order() {
    world.await(nodes.getFirst().gateway().orderSwitch());
  }

  private void assertRefused(String why) {
    assertThatThrownBy(this::order).hasMessageContaining(why);
    assertThat(SwitchStage.of(state(nodes.getFirst()).store())).isEqualTo(SwitchStage.OPEN);
  }

  /** Repeats the order, as an operator does whose first one was cut short. */
  private void finishSwitch() {
    long end = world.millis() + 60_000;
    while (!nodes.stream().allMatch(node -> node.hasSwitched() && node.serves())) {
      assertThat(world.millis()).as("the switch ends").isLessThan(end);
      if (nodes.getFirst().isUp() && !nodes.getFirst().hasSwitched()) {
        var _ = nodes.getFirst().gateway().orderSwitch();
      }
      load(400);
    }
  }

  private void load(long millis) {
    for (long end = world.millis() + millis; world.millis() < end; world.run(100)) {
      act();
    }
  }

  /** An update, a miss and a lookup, at one node. */
  private void act() {
    Machine node = nodes.get(names++ % nodes.size());
    if (!node.isUp() || !node.gateway().fence().mayAnswer()) {
      return;
    }
    var _ = update(node);
    Life life = node.life();
    var _ =
        node.gateway()
            .desk()
            .issue(host(1), Name.of("n" + names + ".earth."), Type.A, false)
            .thenAccept(pending -> tickets.add(life.isAlive() ? pending.id() : tickets.getFirst()));
    int least = shownSerial;
    var _ =
        node.gateway()
            .fence()
            .read()
            .thenAccept(
                view -> {
                  int serial = Serials.of(view.zones().get(THARSIS).soa());
                  shownSerial = Math.max(shownSerial, serial);
                  world.outside.execute(() -> assertThat(serial).isGreaterThanOrEqualTo(least));
                });
  }

  private CompletableFuture<Applied> update(Machine node) {
    Rr record = RecordText.parse("u" + names++ + ".tharsis. 60 IN A 10.0.0.1");
    return node.gateway()
        .updater()
        .apply(List.of(new Transaction(THARSIS, List.of(), List.of(record))))
        .whenComplete(
            (result, _) -> {
              if (result != null && result.count() == 1) {
                saved.add(record);
              }
            });
  }

  private void assertNothingLost() {
    world.run(1000);
    assertThat(world.await(update(nodes.getLast())).refusal()).isNull();
    String fresh =
        world
            .await(nodes.getLast().gateway().desk().issue(host(2), Name.of("x.earth."), 1, false))
            .id();
    assertThat(tickets).isNotEmpty().doesNotContain(fresh);
    for (Machine node : nodes) {
      Zone zone = read(node);
      assertThat(saved).isNotEmpty().allMatch(record -> zone.at(record.owner()).contains(record));
      // The apex and one name for each update, so no serial was skipped.
      assertThat(Serials.of(zone.soa())).isEqualTo((int) zone.size()).isGreaterThan(shownSerial);
      assertThat(alarms(node)).doesNotContain("astray", "members-differ", "peer-protocol");
    }
    for (String id : List.copyOf(tickets)) {
      assertThat(world.await(nodes.getFirst().gateway().counter().ticket(id)).slips())
          .extracting(TicketReader.Slip::id)
          .containsExactly(id);
    }
  }

  private Zone read(Machine node) {
    return world.await(node.gateway().fence().read()).zones().get(THARSIS);
  }

  private void await(BooleanSupplier done) {
    assertThat(world.runUntil(done, 60_000)).isTrue();
  }

  private static IslandState state(Machine node) {
    return node.gateway().island().state();
  }

  private static List<String> alarms(Machine node) {
    return node.alarms().active().stream().map(Alarms.Alarm::kind).toList();
  }
}
