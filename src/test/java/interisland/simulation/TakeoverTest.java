package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.external.xfr.Server;
import interisland.external.xfr.Source;
import interisland.external.xfr.UpstreamCommand;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Applied;
import interisland.origin.update.Transaction;
import interisland.origin.zones.OwnZoneCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored island takes over a zone that has followed a primary, at serial 5. */
class TakeoverTest {
  private static final Name SHOP = Name.of("shop.earth.");
  private static final List<ZonePattern> ALL = List.of(ZonePattern.of("*.earth."));
  private static final Source SOURCE =
      new Source(SHOP, new Server("192.0.2.1", 53, null), World.DAY, false, null);

  private final World world =
      new World(
              new Blueprint()
                  .speed(60)
                  .island(island("earth", 3, List.of()))
                  .island(island("mars", 1, ALL))
                  .link("earth", "mars", Hours.ALWAYS, 64_000, 1000, Noise.NONE),
              1)
          .start();
  private final Site earth = world.site("earth");

  @Test
  void aFollowedZoneMakesLeapsOfOverTwoThousandMillionInFull() {
    followThroughRestores(1_050_000_000);
    takeOver();
    assertThat(serial()).isEqualTo(2_100_000_005);
  }

  @Test
  void aFollowedZoneIsNotTakenOverOnceNoLeapIsSafe() {
    followThroughRestores(1 << 30);

    assertThatThrownBy(this::takeOver).hasMessageContaining("no leap is safe");
    assertThat(serial()).isEqualTo(5);

    order(new UpstreamCommand.Unfollow(SHOP, true));
    add(300, true);
    assertThat(serial()).isEqualTo(300);
  }

  @Test
  void theZoneCanFollowAgainUntilItsFirstChangeWhichLeaps() {
    takeOverAfterARestore();
    assertThat(serial()).isEqualTo(5);
    order(new UpstreamCommand.Follow(SOURCE));
    takeOver();
    earth.machines().forEach(Machine::kill);
    world.start();
    assertThat(update(List.of()).serials()).containsEntry(SHOP, 5);

    var both = List.of(transaction(hosts("a", 1)), transaction(hosts("b", 1)));
    assertThat(world.await(gateway().updater().apply(both)).serials()).containsEntry(SHOP, 1007);
    order(new UpstreamCommand.Follow(SOURCE));
    takeOver();
    assertThat(update(hosts("c", 1)).serials()).containsEntry(SHOP, 1008);
  }

  @Test
  void aLargeTransactionLeapsToo() {
    takeOverAfterARestore();
    assertThat(update(hosts("h", 20_000)).serials()).containsEntry(SHOP, 1006);
  }

  @ParameterizedTest
  @CsvSource({"6, 1006", "1005, 1006", "5000, 5000"})
  void aChosenSerialStandsOnlyPastTheLeap(int chosen, int expected) {
    takeOverAfterARestore();
    assertThat(update(List.of(zone(SHOP, chosen).soa())).serials()).containsEntry(SHOP, expected);
  }

  @Test
  void aSignedVersionMustBePastTheLeap() {
    takeOverAfterARestore();
    Rr signature = RecordText.parse("shop.earth. 60 IN RRSIG SOA 13 2 60 9 1 1 shop.earth. AQNR");
    assertThat(update(List.of(zone(SHOP, 6).soa(), signature)).refusal())
        .hasMessageContaining("above 1005");
    assertThat(update(List.of(zone(SHOP, 1006).soa(), signature)).serials())
        .containsEntry(SHOP, 1006);
  }

  @Test
  void aZoneThatIsRemovedUnchangedLeapsWhenItIsAdded() {
    takeOverAfterARestore();
    order(new OwnZoneCommand.Remove(SHOP));
    add(1, false);
    assertThat(serial()).isEqualTo(1006);
    assertThat(update(hosts("a", 1)).serials()).containsEntry(SHOP, 1007);
  }

  @Test
  void aRestoreMakesTheLeapThatWaitedInItsBackup() {
    takeOverAfterARestore();
    Path backup = backUp();
    update(hosts("a", 1));
    world.site("mars").machines().forEach(Machine::kill);
    restore(backup, 100);
    assertThat(serial()).isEqualTo(1105);
    assertThat(update(hosts("a", 1)).serials()).containsEntry(SHOP, 1106);
  }

  @Test
  void aRestoreAsksForASerialOnceTheTwoLeapsAreNotSafe() {
    takeOverAfterARestore();
    Path backup = backUp();
    int leap = Integer.MAX_VALUE - 999;
    assertThatThrownBy(() -> restore(backup, leap)).hasMessageContaining("--serial");
    earth.restore(backup, earth.machines(), leap, Map.of(SHOP, 50));
    world.run(40_000);
    assertThat(update(hosts("a", 1)).serials()).containsEntry(SHOP, 51);
  }

  /** The lost time held the same orders, and an update that Mars heard of. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLeapDoesNotWaitOnceALaterSerialIsKnown(boolean heardFirst) {
    copy();
    Path backup = backUp();
    takeOver();
    update(hosts("a", 1));
    world.run(20_000);
    world.site("mars").machines().forEach(Machine::kill);
    restore(backup, 200_000_000);
    order(new UpstreamCommand.Advance(SOURCE, 5, new byte[0], world.now()));
    if (!heardFirst) {
      takeOver();
      assertThat(serial()).isEqualTo(5);
    }
    world.site("mars").machines().forEach(Machine::start);
    world.run(120_000);
    if (heardFirst) {
      takeOver();
    }
    assertThat(serial()).isEqualTo(200_000_005);
    assertThat(update(hosts("b", 1)).serials()).containsEntry(SHOP, 200_000_006);
  }

  @Test
  void aNeighbourThatHoldsThePrimarysSerialOnlyLengthensTheLeap() {
    Path backup = backUp();
    copy();
    world.run(20_000);
    world.site("mars").machines().forEach(Machine::kill);
    restore(backup, 1000);
    copy();
    takeOver();
    world.site("mars").machines().forEach(Machine::start);
    world.run(120_000);
    assertThat(serial()).isEqualTo(5);
    assertThat(update(hosts("a", 1)).serials()).containsEntry(SHOP, 100_000_006);
  }

  private void takeOverAfterARestore() {
    restore(backUp(), 1000);
    copy();
    takeOver();
  }

  private static List<Rr> hosts(String stem, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> RecordText.parse(stem + i + ".shop.earth. 60 IN A 10.0.0.1"))
        .toList();
  }

  private static Transaction transaction(List<Rr> adds) {
    return new Transaction(SHOP, List.of(), adds);
  }

  private Applied update(List<Rr> adds) {
    return world.await(gateway().updater().apply(List.of(transaction(adds))));
  }

  private void followThroughRestores(int leap) {
    copy();
    restore(backUp(), leap);
    restore(backUp(), leap);
    order(new UpstreamCommand.Rewind(ALL));
  }

  /** Its primary gives this one copy, and never replies again. */
  private void copy() {
    order(new UpstreamCommand.Follow(SOURCE));
    List<byte[]> parts = List.of(CopyCodec.encode(zone(SHOP, 5)).next());
    order(new UpstreamCommand.Install(SOURCE, parts, world.now()));
  }

  private void takeOver() {
    order(new UpstreamCommand.Unfollow(SHOP, false));
  }

  private void add(int serial, boolean keepSerial) {
    byte[] part = CopyCodec.encode(zone(SHOP, serial)).next();
    order(new OwnZoneCommand.Add(SHOP, 1, 0, part, true, World.DAY, keepSerial));
  }

  private Path backUp() {
    try (var pinned = world.await(gateway().cluster().pinCheckpoint())) {
      return Operator.copy(pinned.folder());
    }
  }

  private void restore(Path backup, int leap) {
    earth.restore(backup, earth.machines(), leap);
    world.run(40_000);
  }

  private int serial() {
    world.run(1000);
    return Serials.of(gateway().fence().latest().zones().get(SHOP).soa());
  }

  private void order(Command<?> command) {
    world.await(gateway().island().state().propose(command));
  }

  private Gateway gateway() {
    return earth.machines().getFirst().gateway();
  }

  private static Zone zone(Name apex, int serial) {
    return ZoneFiles.parse(
        "$ORIGIN %s\n$TTL 60\n@ SOA ns root %d 60 60 60 60\n@ NS ns.test.\n"
            .formatted(apex, serial),
        "zone");
  }

  private static Blueprint.Island island(String name, int nodes, List<ZonePattern> replicate) {
    Name apex = Name.of(name + ".");
    List<OwnZone> zones = List.of(new OwnZone(zone(apex, 1), World.DAY));
    return new Blueprint.Island(name, nodes, List.of(apex), zones, replicate, true);
  }
}
