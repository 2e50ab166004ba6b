package interisland.origin.zones;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Delta;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.federation.Federation;
import interisland.origin.serial.RestoredSerials;
import interisland.origin.zones.OwnZoneCommand.Filed;
import interisland.origin.zones.OwnZoneCommand.Filing;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.journal.Draft;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.StoredLedger;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FiledVersionsTest {
  private final ZoneTables tables = new ZoneTables();
  private final LocalReplica replica = new LocalReplica("earth", tables, new Scheduler(), () -> 5);
  private final Ledger ledger = new StoredLedger(replica.state.store(), tables);
  private final Federation nobody = new Federation(List.of(), List.of());
  private final OwnZones own =
      new OwnZones(replica.state, ledger, () -> nobody, _ -> {}, _ -> false);

  @ParameterizedTest
  @EnumSource(names = {"LOADED", "MATCHED"})
  void afterARestoreOnlyAForcedLoadCountsAsTheLast(Filing how) {
    Zone zone = held(true);

    note(zone, how, false);
    assertThat(own.filed().loaded(zone)).isEmpty();
    assertThat(own.filed().isInAFile(zone)).isTrue();

    note(zone, how, true);
    assertThat(own.filed().loaded(zone)).hasValue(0);
    note(zone, how, false);
    assertThat(own.filed().loaded(zone)).hasValue(0);
  }

  @Test
  void aFirstLoadAfterARestoreKeepsEarlierUpdatesGuarded() {
    assertThat(guardedAfterAnUpdateAndALoad(held(true), false)).isZero();
  }

  @Test
  void soDoesAForcedOneInANewEpoch() {
    Zone old = held(false);
    replica.entry(() -> ledger.create(old, old.info(), LocalReplica.EPOCH + 1));
    assertThat(guardedAfterAnUpdateAndALoad(old, true)).isZero();
  }

  /** The sequence after which a later load is compared with the updates. */
  private long guardedAfterAnUpdateAndALoad(Zone zone, boolean forced) {
    replica.entry(
        () -> {
          Draft draft = ledger.draft(zone.apex());
          Rr added = RecordText.parse("www.earth. 60 IN A 10.0.0.1");
          draft.apply(new Delta(Serials.with(draft.soa(), 2), List.of(), List.of(added)));
          ledger.commit(draft);
        });
    Zone updated = Objects.requireNonNull(tables.snapshot().get(zone.apex()));
    note(updated, Filing.MATCHED, forced);
    return own.filed().loads(updated).after();
  }

  private void note(Zone zone, Filing how, boolean forced) {
    Filed filed = new Filed(zone.apex(), zone.head().epoch(), zone.head().sequence(), how, forced);
    replica.entry(() -> own.filed().note(zone, filed));
  }

  private Zone held(boolean restored) {
    replica.state.add(own);
    Zone built =
        ZoneFiles.parse("earth. 60 SOA ns. ops. 1 60 60 60 60\nearth. 60 NS ns.\n", "zone");
    ZoneInfo info = new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN, false);
    replica.entry(() -> ledger.create(built, info, LocalReplica.EPOCH));
    if (restored) {
      replica.entry(
          () ->
              RestoredSerials.note(
                  replica.state, built.apex(), new RestoredSerials.Reached(1, null), 1));
    }

    return Objects.requireNonNull(tables.snapshot().get(built.apex()));
  }
}
