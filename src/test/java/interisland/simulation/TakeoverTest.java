package interisland.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.external.xfr.Server;
import interisland.external.xfr.Source;
import interisland.external.xfr.UpstreamCommand;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Transaction;
import interisland.origin.zones.OwnZoneCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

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

  /** The time that was lost held the same order, and a version that Mars heard of. */
  @Test
  void aSignedZoneThatIsTakenOverAgainShowsNoOlderSerial() {
    String signature = "shop.earth. 60 IN RRSIG SOA 13 2 60 9 1 1 shop.earth. ";
    copy(signature + "AQNR");
    Path backup = backUp();
    takeOver();
    var signedAgain =
        new Transaction(
            SHOP,
            List.of(RecordText.parse(signature + "AQNR")),
            List.of(zone(SHOP, 6).soa(), RecordText.parse(signature + "AQNS")));
    world.await(gateway().updater().apply(List.of(signedAgain)));
    assertThat(serial()).isEqualTo(6);
    world.run(20_000);
    restore(backup, 1000);
    order(new UpstreamCommand.Advance(SOURCE, 5, new byte[0], world.now()));
    world.run(120_000);

    takeOver();

    int serial = serial();
    boolean withheld = gateway().fence().latest().zones().get(SHOP).info().withheld();
    assertThat(withheld ? List.<Integer>of() : List.of(serial))
        .allMatch(shown -> Serials.isAtLeast(shown, 6));
  }

  @Test
  void aFollowedZoneMovesOnlyOnceItIsConfirmed() {
    copy();
    restore(backUp(), 0);
    Party old = requireNonNull(world.federation().party("mars"));
    Party entry =
        new Party("mars", old.number(), old.kind(), List.of(Name.of("mars."), SHOP), old.keys());

    order(new DirectoryCommand.Introduce(new Federation(List.of(entry), List.of()), false, false));
    world.run(20_000);
    assertThat(gateway().island().suffixes().isOutdated(SHOP)).isFalse();

    order(new UpstreamCommand.Advance(SOURCE, 5, new byte[0], world.now()));
    world.run(20_000);
    assertThat(gateway().island().suffixes().isOutdated(SHOP)).isTrue();
  }

  private void followThroughRestores(int leap) {
    copy();
    restore(backUp(), leap);
    restore(backUp(), leap);
    order(new UpstreamCommand.Rewind(ALL));
  }

  /** Its primary gives this one copy, and never replies again. */
  private void copy(String... more) {
    order(new UpstreamCommand.Follow(SOURCE));
    List<byte[]> parts = List.of(CopyCodec.encode(zone(SHOP, 5, more)).next());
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

  private static Zone zone(Name apex, int serial, String... more) {
    return ZoneFiles.parse(
        "$ORIGIN %s\n$TTL 60\n@ SOA ns root %d 60 60 60 60\n@ NS ns.test.\n%s"
            .formatted(apex, serial, String.join("\n", more)),
        "zone");
  }

  private static Blueprint.Island island(String name, int nodes, List<ZonePattern> replicate) {
    Name apex = Name.of(name + ".");
    List<OwnZone> zones = List.of(new OwnZone(zone(apex, 1), World.DAY));
    return new Blueprint.Island(name, nodes, List.of(apex), zones, replicate, true);
  }
}
