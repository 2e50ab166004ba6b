package interisland.origin.zones;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.federation.Federation;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.file.ZoneFiles;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.StoredLedger;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FiledVersionsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneThatWasRestoredBeforeFormat4IsInNoFile(boolean restored) {
    ZoneTables tables = new ZoneTables();
    LocalReplica replica = new LocalReplica("earth", tables, new Scheduler(), () -> 5);
    Ledger ledger = new StoredLedger(replica.state.store(), tables);
    Federation nobody = new Federation(List.of(), List.of());
    OwnZones own = new OwnZones(replica.state, ledger, () -> nobody, _ -> {}, _ -> false);
    replica.state.add(own);
    replica.useFormat(3);
    Zone built =
        ZoneFiles.parse("earth. 60 SOA ns. ops. 1 60 60 60 60\nearth. 60 NS ns.\n", "zone");
    ZoneInfo info = new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN, false);
    replica.entry(() -> ledger.create(built, info, LocalReplica.EPOCH));
    if (restored) {
      replica.entry(() -> new Endings(replica.state, ledger).leap(100_000_000));
    }

    replica.upgrade();

    Zone zone = tables.snapshot().get(built.apex());
    assertThat(own.filed().loaded(zone).isEmpty()).isEqualTo(restored);
    assertThat(own.filed().isInAFile(zone)).isEqualTo(!restored);
  }
}
