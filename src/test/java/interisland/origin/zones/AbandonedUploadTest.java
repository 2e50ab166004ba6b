package interisland.origin.zones;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.Keyspace;
import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Name;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneTables;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.RecordText;
import interisland.zone.journal.StoredLedger;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AbandonedUploadTest {
  private static final Name EARTH = Name.of("earth.");
  private static final long MINUTE_MS = 60_000;

  private final Scheduler scheduler = new Scheduler();
  private final ZoneTables tables = new ZoneTables();
  private final LocalReplica replica = new LocalReplica("earth", tables, scheduler, () -> 5);

  @Test
  void onlyAnUploadThatHasStoppedIsDropped() {
    Federation federation =
        new Federation(
            List.of(new Party("earth", 1, Party.Kind.ISLAND, List.of(EARTH), List.of())),
            List.of());
    replica.state.add(
        new OwnZones(
            replica.state,
            new StoredLedger(replica.state.store(), tables),
            () -> federation,
            _ -> {},
            _ -> false));
    for (int index = 0; index < 5; index++) {
      send(index);
      scheduler.runFor(4 * MINUTE_MS);
    }
    assertThat(rows()).hasSize(6);
    scheduler.runFor(7 * MINUTE_MS);
    assertThat(rows()).isEmpty();
    assertThatThrownBy(() -> send(5)).hasMessageContaining("paused too long");
  }

  private void send(int index) {
    ZoneEditor.Builder builder = tables.newBuilder(EARTH);
    builder.add(RecordText.parse("earth. 60 IN SOA ns.test. ops.test. 1 600 60 3600 60"));
    builder.add(RecordText.parse("earth. 60 IN NS ns.test."));
    byte[] part = CopyCodec.encode(builder.finish()).next();
    replica.await(
        replica.state.propose(new OwnZoneCommand.Add(EARTH, 7, index, part, false, 1000, false)));
  }

  private List<byte[]> rows() {
    List<byte[]> rows = new ArrayList<>();
    byte[] all = {(byte) Keyspace.OWN_ZONES.code()};
    replica.state.store().scanPrefix(all, (key, _) -> rows.add(key));
    return rows;
  }
}
