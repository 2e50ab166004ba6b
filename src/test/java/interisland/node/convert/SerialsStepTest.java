package interisland.node.convert;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.RocksDisk;
import interisland.cluster.log.Member;
import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.external.xfr.Comparisons;
import interisland.federation.trust.Curves;
import interisland.node.gateway.Restoration;
import interisland.origin.serial.Leaps;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.SerialLimits;
import interisland.origin.zones.LastUpdates;
import interisland.zone.Zone;
import interisland.zone.ZoneTables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SerialsStepTest {
  private static final Name EARTH = Name.of("earth.");
  private static final Name GONE = Name.of("gone.earth.");

  @Test
  void eachZoneGetsACeilingAboveItsSerial(@TempDir Path folder) throws IOException {
    try (Converted made = Converted.of("earth", folder)) {
      int serial = serial(made, EARTH);
      var limit = new SerialLimits(made.island().state()).of(EARTH, serial);
      assertThat(limit.allows(serial, serial + 100_000_000)).isTrue();
      assertThat(limit.allows(serial, serial + 100_001_000)).isFalse();
      assertThat(serials(made).isReused(EARTH, serial)).isFalse();
    }
  }

  @Test
  void aRemovedZoneStillGoesOnFromItsLastSerial(@TempDir Path folder) throws IOException {
    try (Converted made = Converted.of("earth", folder)) {
      assertThat(made.old().table(Keyspace.OWN_ZONES, 2)).hasSameSizeAs(serials(made).removed());
      int last = serials(made).lastSerial(GONE).orElseThrow();
      assertThat(serials(made).numbering(GONE).firstSerial(last - 1)).isEqualTo(last + 1);
      assertThat(serials(made).firstSequence(GONE)).isPositive();
      List<Page.Row> left = new ArrayList<>();
      for (int table = 2; table <= 4; table++) {
        Page.walk(made.store(), Keyspace.OWN_ZONES.key(table).toBytes(), left::add);
      }
      assertThat(left).isEmpty();
    }
  }

  @Test
  void anIslandThatWasRestoredKeepsItsLeapsAndItsDoubts(@TempDir Path folder) throws IOException {
    try (Converted made = Converted.of("ceres", folder)) {
      Name ceres = Name.of("ceres.");
      assertThat(serials(made).numbering(Name.of("new.ceres.")).firstSerial(1))
          .isBetween(100_000_001, 101_000_000);
      assertThat(serials(made).isReused(ceres, serial(made, ceres))).isTrue();
      assertThat(serials(made).wasRestored(ceres)).isTrue();
    }
  }

  /** So no load, forced or not, lets a later one undo what came before the upgrade. */
  @Test
  void theUpgradeCountsAsAnUpdateEvenOfAZoneThatWasJustLoaded(@TempDir Path folder)
      throws IOException {
    try (Converted made = Converted.of("earth", folder)) {
      Zone filed = requireNonNull(made.zones().get(Name.of("filed.earth.")));
      assertThat(new LastUpdates(made.store()).of(filed).lastUpdate()).isNotNull();
    }
  }

  @Test
  void eachFollowedZoneIsComparedWhole(@TempDir Path folder) throws IOException {
    try (Converted made = Converted.of("earth", folder)) {
      assertThat(made.old().table(Keyspace.UPSTREAM, 14)).isEmpty();
      assertThat(Comparisons.areDue(made.island().upstream(), Name.of("hosts.earth."))).isTrue();
    }
  }

  @Test
  void aBackupFromBeforeTheUpgradeLeapsAsARebuildingDoesAndFurtherEachTime(@TempDir Path folder)
      throws IOException {
    try (Converted made = Converted.of("earth", folder)) {
      int leapt = restore(made, folder, 1000) - serial(made, EARTH);
      assertThat(leapt).isBetween(Leaps.REBUILT, Leaps.REBUILT + 1000);
      assertThat(restore(made, folder, 101_000) - serial(made, EARTH)).isEqualTo(leapt + 1000);
    }
  }

  @Test
  void aZoneThatAwaitsItsSignerMustLeapAsAfterARebuilding(@TempDir Path folder) throws IOException {
    try (Converted made = Converted.of("earth", folder)) {
      Format4 old = made.old();
      ZoneTables zones = new ZoneTables();
      zones.load(made.input().folder().resolve(IslandState.ZONES_FILE));
      zones.setInfo(EARTH, requireNonNull(old.zones().get(EARTH)).info().withWithheld(true));
      old.store().put(Keyspace.SHOWN.key(1).raw(EARTH.wire()).toBytes(), new byte[0]);

      new SerialsStep()
          .amend(
              new Format4(
                  "earth", old.epoch(), old.position(), old.time(), old.store(), zones.snapshot()),
              made.island());

      int serial = serial(made, EARTH);
      var limit = new SerialLimits(made.island().state()).of(EARTH, serial);
      assertThatThrownBy(() -> limit.admit(serial, serial + 1))
          .hasMessageContaining("with serial " + Integer.toUnsignedString(serial + Leaps.REBUILT));
    }
  }

  private static int restore(Converted made, Path folder, long afterMs) throws IOException {
    try (RocksDisk disk = new RocksDisk(Files.createTempDirectory(folder, "restored"))) {
      List<Member> voters = List.of(new Member("only", "127.0.0.1:1"));
      return new Restoration("earth", made.old().time() + afterMs, voters, 0, Map.of())
          .found(disk, made.output().folder(), Curves.REAL).zones().stream()
              .filter(zone -> zone.apex().equals(EARTH))
              .findAny()
              .orElseThrow()
              .after();
    }
  }

  private static OwnSerials serials(Converted made) {
    return new OwnSerials(made.island().state(), made.island().ledger());
  }

  private static int serial(Converted made, Name apex) {
    return Serials.of(requireNonNull(made.zones().get(apex)).soa());
  }
}
