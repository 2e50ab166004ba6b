package interisland.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.trust.CheapCurves;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.node.gateway.Recollection;
import interisland.node.gateway.Restoration;
import interisland.origin.serial.LastShown;
import interisland.origin.serial.Rewind;
import interisland.origin.suffixes.Resume;
import interisland.origin.update.Transaction;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.feed.model.FeedCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A zone shows no older serial when it passes to another origin or epoch (P2). */
class OlderSerialTest {
  private static final Name FARM = Name.of("farm.earth.");
  private static final Name BARN = Name.of("barn.farm.earth.");

  private final World world = new World(blueprint(), 1).start();
  private final Map<String, Integer> newest = new HashMap<>();

  /** Luna and Ceres hold the zone whole, and Tharsis one name of it. */
  private static Blueprint blueprint() {
    List<ZonePattern> whole = List.of(ZonePattern.of("farm.earth."));
    Blueprint blueprint =
        new Blueprint()
            .speed(60)
            .island(island("earth", 1, List.of(new OwnZone(zone(FARM, 20), World.DAY)), List.of()))
            .island(island("luna", 1, List.of(), whole))
            .island(island("ceres", 3, List.of(), whole))
            .island(island("vesta", 1, List.of(), List.of()))
            .island(island("tharsis", 1, List.of(), List.of()));
    for (String other : List.of("luna", "ceres", "vesta", "tharsis")) {
      blueprint.link("earth", other, Hours.ALWAYS, 64_000, 1000, Noise.NONE);
    }
    // Tharsis asks Vesta itself. As its hub, Earth would keep an older serial from it.
    blueprint.link("vesta", "tharsis", Hours.ALWAYS, 64_000, 1000, Noise.NONE);
    return blueprint;
  }

  @BeforeEach
  void showTheZone() {
    ask("tharsis");
    watch();
    assertThat(newest).containsOnlyKeys("earth", "luna", "ceres", "tharsis");
  }

  /** Only Luna held a replica. */
  @ParameterizedTest
  @ValueSource(strings = {"luna", "vesta"})
  void theNextOriginGoesOnFromTheLastOnesSerial(String taker) {
    moveTo(taker);
    assertThat(add(taker, FARM, 5, false)).isEqualTo(21);
    ask("tharsis");
    watch();
    assertThat(List.of("earth", "luna", "ceres", "tharsis")).allMatch(island -> !barred(island));
    assertThat(newest).containsEntry("ceres", 21).containsEntry("tharsis", 21);
  }

  @Test
  void replicasMissUntilANewOriginHasPassedTheOldOnesSerial() {
    moveTo("vesta");
    assertThat(add("vesta", FARM, 5, true)).isEqualTo(5);
    watch();
    List.of("earth", "ceres", "tharsis").forEach(this::ask);
    watch();
    world.machines().forEach(Machine::kill);
    world.start();
    watch();
    assertThat(List.of("earth", "luna", "ceres", "tharsis")).allMatch(this::barred);
    assertThat(world.site("ceres").machines())
        .allSatisfy(
            machine ->
                assertThat(machine.alarms().active().toString())
                    .contains("older-serial", "serial 5, but this island has shown 20"));
    assertThat(openTickets()).isEqualTo(3);

    setSerial("vesta", 19);
    assertThat(openTickets()).isEqualTo(3);
    setSerial("vesta", 21);
    assertThat(newest.values()).containsOnly(21);
    assertThat(openTickets()).isZero();
    assertThat(world.machines()).allMatch(machine -> machine.alarms().active().isEmpty());
  }

  @Test
  void anOrderToRewindFreesOneIslandAndAnswersItsTickets() {
    moveTo("vesta");
    add("vesta", FARM, 5, true);
    watch();
    ask("ceres");
    assertThat(order("ceres", new Rewind(List.of(ZonePattern.of("earth."))))).isEmpty();
    assertThat(order("ceres", new Rewind(List.of(ZonePattern.of("*.earth.")))))
        .containsExactly(FARM);
    newest.remove("ceres");
    watch();
    assertThat(newest).containsEntry("ceres", 5);
    assertThat(openTickets()).isZero();
    assertThat(barred("luna")).isTrue();
  }

  @Test
  void aSerialThatOutranTheOperatorsChoiceAtARestoreIsNotUndoneByAdopting() {
    Path backup = backUp();
    setSerial("earth", 5000);
    restore(backup, 100, Map.of(FARM, 120));
    order("ceres", new FeedCommand.Adopt("earth"));
    watch();
    assertThat(barred("ceres")).isTrue();
    setSerial("earth", 5001);
    assertThat(newest).containsEntry("ceres", 5001);
  }

  @Test
  void aZoneThatIsAddedAfterARestoreLeapsToo() {
    Name dairy = Name.of("dairy.earth.");
    order("earth", new OwnZoneCommand.Remove(FARM));
    restore(backUp(), 1000, Map.of());
    assertThat(add("earth", FARM, 1, false)).isEqualTo(1021);
    assertThat(add("earth", dairy, 7, false)).isEqualTo(1007);
    assertThat(add("earth", Name.of("new.earth."), 7, true)).isEqualTo(7);
    order("earth", new OwnZoneCommand.Remove(dairy));
    assertThat(add("earth", dairy, 7, false)).as("it leaps only once").isEqualTo(1008);
  }

  @Test
  void serialsThatGoRoundWithinOneHistoryAreShown() {
    world.space.cutOff("ceres", true);
    for (int serial : new int[] {Integer.MAX_VALUE, -5, 3}) {
      update("earth", serial);
    }
    world.space.cutOff("ceres", false);
    newest.clear();
    world.run(60_000);
    watch();
    assertThat(newest).containsEntry("ceres", 3).containsEntry("tharsis", 3);
  }

  /** Luna holds the zone whole, and Tharsis one name of it. */
  @ParameterizedTest
  @ValueSource(strings = {"luna", "tharsis"})
  void aRestoredReplicaWaitsForTheSerialOfItsReplacedFolder(String island) {
    Path own = backUp(island);
    Path origins = backUp();
    setSerial("earth", 5000);
    order("earth", new FeedCommand.Heartbeat());
    watch();
    assertThat(newest).containsEntry(island, 5000);

    List.of("luna", "ceres", "tharsis").forEach(each -> world.space.cutOff(each, true));
    restore(origins, 100, Map.of(FARM, 120));
    // The islands that could tell Earth of the lost serial stay away, so it is told not to wait.
    order("earth", new Resume(List.of(), List.of(), true));
    restoreOverFolder(island, own, 0);
    world.space.cutOff(island, false);
    watch();
    order(island, new FeedCommand.Adopt("earth"));
    ask(island);
    watch();
    assertThat(barred(island)).isTrue();

    setSerial("earth", 5001);
    assertThat(barred(island)).isFalse();
    assertThat(newest).containsEntry(island, 5001);
  }

  @ParameterizedTest
  @ValueSource(strings = {"luna", "tharsis"})
  void itIsShownOnceAnOriginThatNeverWentBackHasConfirmedIt(String island) {
    Path own = backUp(island);
    setSerial("earth", 5000);
    order("earth", new FeedCommand.Heartbeat());
    watch();

    restoreOverFolder(island, own, 0);
    newest.remove(island);
    watch();

    assertThat(newest).containsEntry(island, 5000);
    assertThat(world.site(island).machines().getFirst().alarms().active().toString())
        .doesNotContain("older-serial");
  }

  @ParameterizedTest
  @ValueSource(strings = {"luna", "tharsis"})
  void anOrderToServeStaleOverridesTheReplacedFolder(String island) {
    Path own = backUp(island);
    setSerial("earth", 5000);
    order("earth", new FeedCommand.Heartbeat());
    watch();
    world.space.cutOff(island, true);
    restoreOverFolder(island, own, 0);

    order(island, new FeedCommand.ServeStale("earth"));
    newest.remove(island);
    watch();

    assertThat(newest).containsEntry(island, 20);
  }

  @Test
  void whatARefusedRestoreLeftIsNotToldToAnotherEpoch() {
    Path own = backUp("luna");
    setSerial("earth", 5000);
    world.space.cutOff("luna", true);

    restoreOverFolder("luna", own, 1);

    assertThat(LastShown.read(gateway("luna").island().state().store(), FARM))
        .extracting(LastShown::serial)
        .isEqualTo(20);
  }

  /** The recollection is left to the new epoch, or to one that is so much later. */
  private void restoreOverFolder(String island, Path backup, int later) {
    Site site = world.site(island);
    Machine machine = site.machines().getFirst();
    machine.kill();
    Recollection known =
        requireNonNull(
            Restoration.salvage(island, machine.disk, CheapCurves.INSTANCE).recollection());
    var _ = site.restoreClosed(backup, site.machines(), 0, Map.of());
    assertThat(world.runUntil(machine::serves, 60_000)).isTrue();
    long heir = machine.gateway().island().state().epoch() + later;
    world.await(machine.gateway().recall(List.of(known.leftTo(heir))));
    site.resume();
  }

  private void moveTo(String island) {
    order("earth", new OwnZoneCommand.Remove(FARM));
    Party old = requireNonNull(world.federation().party(island));
    Party party =
        new Party(
            island, old.number(), old.kind(), List.of(old.suffixes().getFirst(), FARM), old.keys());
    order(
        "earth",
        new DirectoryCommand.Introduce(new Federation(List.of(party), List.of()), false, false));
    watch();
  }

  private Path backUp() {
    return backUp("earth");
  }

  private Path backUp(String island) {
    try (var pinned = world.await(gateway(island).cluster().pinCheckpoint())) {
      return Operator.copy(pinned.folder());
    }
  }

  /** A leap that is too short breaks the promise at the origin, which is not under test. */
  private void restore(Path backup, int leap, Map<Name, Integer> serials) {
    Site earth = world.site("earth");
    earth.restore(backup, earth.machines(), leap, serials);
    newest.remove("earth");
    world.start();
    watch();
  }

  private int add(String island, Name apex, int serial, boolean keep) {
    byte[] part = CopyCodec.encode(zone(apex, serial)).next();
    return order(island, new OwnZoneCommand.Add(apex, 1, 0, part, true, World.DAY, keep));
  }

  private void setSerial(String island, int serial) {
    update(island, serial);
    watch();
  }

  private void update(String island, int serial) {
    var transaction =
        new Transaction(FARM, List.of(), List.of(requireNonNull(zone(FARM, serial).soa())));
    assertThat(world.await(gateway(island).updater().apply(List.of(transaction))).refusal())
        .isNull();
  }

  private void ask(String island) {
    world.await(
        gateway(island).desk().issue(TicketHolders.REQUESTERS.getFirst(), BARN, Type.A, false));
  }

  private long openTickets() {
    return world.sites().stream()
        .mapToLong(site -> gateway(site.name()).island().tickets().open())
        .sum();
  }

  private void watch() {
    for (long end = world.millis() + 20_000; world.millis() < end; world.run(5)) {
      for (Site site : world.sites()) {
        Zones zones = gateway(site.name()).fence().latest().zones();
        for (Answer.Source source : Lookup.answer(zones, BARN, Type.A, world.now()).zones()) {
          assertThat(source.serial())
              .as(site.name())
              .isGreaterThanOrEqualTo(newest.getOrDefault(site.name(), 0));
          newest.put(site.name(), source.serial());
        }
      }
    }
  }

  private boolean barred(String island) {
    Zone zone = gateway(island).fence().latest().zones().get(FARM);
    return zone != null && zone.info().barred();
  }

  private <R> R order(String island, Command<R> command) {
    return world.await(gateway(island).island().state().propose(command));
  }

  private Gateway gateway(String island) {
    return world.site(island).machines().getFirst().gateway();
  }

  private static Zone zone(Name apex, int serial) {
    return ZoneFiles.parse(
        "$ORIGIN %s\n$TTL 60\n@ SOA ns root %s 60 60 60 60\n@ NS ns.earth.\nbarn A 10.0.0.1\n"
            .formatted(apex, Integer.toUnsignedString(serial)),
        "zone");
  }

  private static Blueprint.Island island(
      String name, int nodes, List<OwnZone> zones, List<ZonePattern> replicate) {
    return new Blueprint.Island(name, nodes, List.of(Name.of(name + ".")), zones, replicate, true);
  }
}
