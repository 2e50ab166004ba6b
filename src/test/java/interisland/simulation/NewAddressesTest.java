package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Alarms.Alarm;
import interisland.base.store.MemoryDisk;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.ClusterStatus.Condition;
import interisland.cluster.log.Member;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Transaction;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Gateways that keep their folders are the same members at any address that the configs give. */
class NewAddressesTest {
  private static final Name EARTH = Name.of("earth.");

  private World world;
  private List<Machine> machines;
  private int names;
  private int seed = 1;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aRenumberedIslandGoesOn(int nodes) {
    start(nodes);
    for (String network : List.of("second-", "third-")) {
      machines.forEach(Machine::kill);
      machines.forEach(machine -> machine.address = network + machine.member.address());
      machines.forEach(Machine::start);
      assertWell();
    }
  }

  @Test
  void aMachineThatGetsNoDatagramsIsNotAdded() {
    start(1);
    var cluster = machines.getFirst().gateway().cluster();
    Machine added = world.site("earth").addMachine();
    added.takesDatagrams = false;
    added.start();

    assertThatThrownBy(() -> world.await(cluster.add(added.member))).hasMessageContaining("UDP");
    assertThat(machines.getFirst().serves()).isTrue();

    added.takesDatagrams = true;
    world.await(cluster.add(added.member));
    assertWell();
  }

  @Test
  void gatewaysThatSwapAddressesTrustTheirFoldersThroughout() {
    start(3);
    machines.getLast().kill();
    machines.getLast().start();
    assertWell();
    machines.forEach(Machine::kill);
    for (int i = 0; i < 3; i++) {
      machines.get(i).address = machines.get((i + 1) % 3).member.address();
    }
    machines.forEach(Machine::start);

    assertThat(world.runUntil(() -> machines.stream().anyMatch(this::isRefilled), 5000)).isFalse();
    assertWell();
  }

  @Test
  void aGatewayIsBelievedAtANewAddressOnlyOnceItsPeersConfigsAgree() {
    start(3);
    Machine moved = machines.getLast();
    moved.kill();
    moved.address = "elsewhere:1";
    moved.start();

    assertThat(world.runUntil(moved::serves, 5000)).isFalse();
    assertThat(machines.getFirst().alarms().active())
        .extracting(Alarm::kind)
        .contains("peer-address");

    editConfigs();
    assertWell();
  }

  @Test
  void anEmptyGatewayAtANewAddressTakesItsNamesPlaceByOrder() {
    start(3);
    machines.forEach(Machine::kill);
    machines.forEach(machine -> machine.address = "new-" + machine.address);
    machines.forEach(Machine::start);
    assertWell();
    Machine emptied = machines.getLast();
    emptied.kill();
    emptied.disk = new MemoryDisk();
    emptied.start();

    assertThat(world.runUntil(emptied::serves, 5000)).isFalse();
    assertThat(emptied.alarms().active()).extracting(Alarm::kind).contains("not-a-member");

    var cluster = machines.getFirst().gateway().cluster();
    world.await(cluster.replace(emptied.member.name(), emptied.configured()));
    assertWell();
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "true, 6"})
  void aMachineThatAGatewayHasLeftMakesNoSecondMajority(boolean startsFirst, int draws) {
    seed = draws;
    Machine former = moveAndStartTheFormerMachine(startsFirst);
    for (Machine one : List.of(former, machines.getFirst())) {
      for (Machine other : machines.subList(1, 3)) {
        one.site.lan.cut(one.address, other.address);
        one.site.lan.cut(other.address, one.address);
      }
    }
    world.run(5000);

    boolean taken = update(machines.get(1)) || update(machines.getFirst());
    Name newest = Name.of("n" + names + ".earth.");
    List<Boolean> showsIt = new ArrayList<>();
    for (Machine machine : Stream.concat(machines.stream(), Stream.of(former)).toList()) {
      var _ =
          machine
              .gateway()
              .fence()
              .read()
              .thenAccept(
                  view ->
                      showsIt.add(
                          Lookup.answer(view.zones(), newest, Type.A, world.now()).status()
                              == Answer.Status.OK));
    }
    world.run(1000);
    assertThat(taken).isTrue();
    assertThat(showsIt).containsOnly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachineThatAGatewayHasLeftOnlyRaisesAnAlarm(boolean startsFirst) {
    Machine former = moveAndStartTheFormerMachine(startsFirst);
    for (int i = 0; i < 100; i++) {
      world.run(30);
      assertThat(former.serves()).isFalse();
      assertThat(machines.getLast().serves()).isTrue();
      assertThat(machines.getFirst().alarms().active())
          .extracting(Alarm::kind)
          .containsExactly("peer-address");
    }

    former.kill();
    world.run(3000);
    assertWell();
  }

  @Test
  void peersRememberAMoveThroughTheirRestart() {
    start(3);
    Machine moved = machines.getLast();
    machines.forEach(Machine::kill);
    moved.address = "elsewhere:1";
    machines.forEach(Machine::start);
    assertWell();
    machines.forEach(Machine::kill);
    machines.subList(0, 2).forEach(Machine::start);
    Machine former = new Machine(moved.site, 2);
    former.start();

    assertThat(world.runUntil(former::serves, 10_000)).isFalse();
    former.kill();
    moved.start();
    world.run(3000);
    assertWell();
  }

  @Test
  void aLeaderThatMissedAMoveCannotRefillTheFormerMachineAlone() {
    start(3);
    Machine moved = machines.getLast();
    moved.kill();
    world.run(3000);
    Machine leader = moved.site.leader().orElseThrow();
    moved.address = "elsewhere:1";
    moved.site.lan.cut(moved.address, leader.address);
    moved.site.lan.cut(leader.address, moved.address);
    moved.start();
    editConfigs();
    world.run(3000);
    Machine former = new Machine(moved.site, 2);
    former.start();

    assertThat(world.runUntil(former::serves, 10_000)).isFalse();
  }

  @Test
  void aFolderThatWasRefilledInItsAbsenceIsNotFollowedToANewAddress() {
    start(3);
    Machine moved = machines.getLast();
    moved.kill();
    Machine former = new Machine(moved.site, 2);
    former.start();
    assertThat(world.runUntil(former::serves, 10_000)).isTrue();
    moved.address = "elsewhere:1";
    moved.start();
    editConfigs();

    assertThat(world.runUntil(() -> moved.serves() || !former.serves(), 10_000)).isFalse();
    assertThat(machines.getFirst().alarms().active().toString()).contains("refilled in its place");
  }

  @Test
  void aPeerThatAgreedToARefillAndWentDownFollowsALaterMove() {
    start(5);
    Machine moved = machines.getLast();
    moved.kill();
    world.run(3000);
    moved.disk = new MemoryDisk();
    machines.subList(0, 4).forEach(Machine::stallState);
    moved.start();
    world.run(1200);
    machines.getFirst().kill();
    machines.subList(1, 4).forEach(Machine::resume);
    assertThat(world.runUntil(moved::serves, 20_000)).isTrue();
    moved.kill();
    moved.address = "elsewhere:1";
    editConfigs();
    machines.forEach(Machine::start);
    assertWell();
  }

  /** The copy is given up before its refill ends, and the operator does what the alarm says. */
  @Test
  void aGatewayCanBeReplacedAtItsFirstAddressAfterAMoveThatFailed() {
    start(3);
    Machine moved = machines.getLast();
    moved.kill();
    world.run(3000);
    DataFolder.ofStopped(moved.disk).distrust();
    moved.address = "elsewhere:1";
    editConfigs();
    machines.subList(0, 2).forEach(Machine::stallState);
    moved.start();
    world.run(1200);
    moved.kill();
    machines.subList(0, 2).forEach(Machine::resume);

    moved.disk = new MemoryDisk();
    moved.address = moved.member.address();
    editConfigs();
    moved.start();
    world.run(3000);
    var _ = machines.getFirst().gateway().cluster().replace(moved.member.name(), moved.member);

    assertThat(world.runUntil(moved::serves, 120_000)).isTrue();
  }

  private void editConfigs() {
    List<Member> edited = machines.stream().map(Machine::configured).toList();
    machines.forEach(machine -> machine.gateway().cluster().addresses().configure(edited));
  }

  /** The disk went with the last gateway. Its former machine got a new one, and kept its config. */
  private Machine moveAndStartTheFormerMachine(boolean startsFirst) {
    start(3);
    Machine moved = machines.getLast();
    machines.forEach(Machine::kill);
    moved.address = "elsewhere:1";
    machines.forEach(Machine::start);
    assertWell();
    Machine former = new Machine(moved.site, 2);
    moved.kill(); // another gateway must lead, or nobody would refill the former machine
    world.run(2000);
    if (startsFirst) {
      machines.forEach(Machine::kill);
      machines.subList(0, 2).forEach(Machine::start);
    }
    for (Machine machine : startsFirst ? List.of(former, moved) : List.of(moved, former)) {
      machine.start();
      world.run(5000);
    }
    return former;
  }

  private boolean update(Machine machine) {
    Rr record = new Rr(Name.of("n" + ++names + ".earth."), Type.A, 60, new byte[4]);
    var update = List.of(new Transaction(EARTH, List.of(), List.of(record)));
    return world.await(machine.gateway().updater().apply(update)).count() == 1;
  }

  private boolean isRefilled(Machine machine) {
    return machine.gateway().cluster().status().condition() == Condition.RECOVERING;
  }

  /** Every gateway takes an update, shows all that were taken, and has no alarm. */
  private void assertWell() {
    assertThat(world.runUntil(() -> machines.stream().allMatch(Machine::serves), 5000)).isTrue();
    for (Machine machine : machines) {
      assertThat(update(machine)).isTrue();
    }
    world.run(2000);
    for (Machine machine : machines) {
      assertThat(world.await(machine.gateway().fence().read()).zones().get(EARTH).size())
          .isEqualTo(1 + names);
      assertThat(machine.alarms().active()).isEmpty();
    }
  }

  private void start(int nodes) {
    String text = "$ORIGIN earth.\n$TTL 60\n@ SOA ns root 1 60 60 60 60\n@ NS ns.test.\n";
    List<OwnZone> zones = List.of(new OwnZone(ZoneFiles.parse(text, "zone"), World.DAY));
    var earth = new Blueprint.Island("earth", nodes, List.of(EARTH), zones, List.of(), true);
    world = new World(new Blueprint().island(earth), seed).start();
    machines = world.site("earth").machines();
    assertWell();
  }
}
