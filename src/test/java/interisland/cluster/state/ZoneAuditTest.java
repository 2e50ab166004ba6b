package interisland.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Scheduler;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.journal.StoredLedger;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** The edits here bypass the ledger, so the first check after them finds the zone unsound. */
class ZoneAuditTest {
  private static final Name APEX = Name.of("earth.");

  /** A check of this many waits 20 s at most. */
  private static final int NAMES = 400_000;

  private final Scheduler scheduler = new Scheduler();
  private final ZoneTables zones = new ZoneTables();
  private final LocalReplica replica = new LocalReplica("earth", zones, scheduler, () -> 5);

  @BeforeEach
  void addZone() {
    ZoneEditor.Builder builder = zones.newBuilder(APEX);
    builder.add(new Rr(APEX, Type.SOA, 60, new byte[22]));
    builder.add(new Rr(APEX, Type.NS, 60, Name.of("ns.luna.").wire()));
    for (int i = 0; i < NAMES; i++) {
      builder.add(record(i, 1));
    }
    replica.entry(
        () ->
            new StoredLedger(replica.state.store(), zones)
                .create(builder.finish(), new ZoneInfo("earth", 1, 0), 1));
    replica.state.add(new ZoneAudit(replica.state, _ -> {})).reload();
    scheduler.runFor(1000);
    assertThat(isUnsound()).isFalse();
  }

  @Test
  void aFewEditsHoldUpNoCheck() {
    editFor(12, 10);
    assertThat(isUnsound()).isTrue();
  }

  @Test
  void aDrainPutsACheckOffButNotForEver() {
    editFor(25, 10_000);
    assertThat(isUnsound()).isFalse();
    editFor(10, 10_000);
    assertThat(isUnsound()).isTrue();
  }

  private void editFor(int seconds, int edits) {
    for (int second = 0; second < seconds; second++) {
      replica.entry(
          () -> {
            for (int i = 0; i < edits; i++) {
              zones.put(APEX, record(i, 2).owner(), List.of(record(i, 2)));
            }
          });
      scheduler.runFor(1000);
    }
  }

  private boolean isUnsound() {
    return zones.snapshot().get(APEX).info().unsound();
  }

  private static Rr record(int number, int host) {
    return new Rr(Name.of(number + ".earth."), Type.A, 60, new byte[] {10, 0, 0, (byte) host});
  }
}
