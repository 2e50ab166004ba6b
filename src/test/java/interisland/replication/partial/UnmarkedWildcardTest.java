package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.replication.partial.wire.PartialTable;
import interisland.ticket.Island;
import interisland.zone.file.RecordText;
import interisland.zone.journal.Draft;
import interisland.zone.journal.StoredLedger;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Version 0.7 sent a wildcard's verdict without saying that it was one. */
class UnmarkedWildcardTest {
  private static final Name NAME = Name.of("mail.luna.apps.earth.");
  private static final String OWN = NAME + " 60 IN A 10.0.0.9";

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  @Test
  void aHeldVerdictGainsItsNoteAfterTheOriginsUpgrade(@TempDir Path folder) {
    earth.create("earth.", "*.apps.earth. 60 IN A 10.0.0.9", OWN);
    mars.ask(NAME.toString());
    world.settle();
    assertThat(mars.zone("earth.").verdict(NAME).wildcardEncloser()).isZero();

    earth.replica.entry(this::leaveTheStateOfTheOlderVersion);
    earth.replica.restart(folder);
    world.scheduler.runFor(Island.STALE_AFTER_MS);

    assertThat(mars.zone("earth.").verdict(NAME).wildcardEncloser())
        .isEqualTo(Name.of("apps.earth.").length());
    assertThat(mars.zone("earth.").soa()).isEqualTo(earth.zone("earth.").soa());
  }

  /** The name passes to the wildcard, through a ledger to which no subscription listens. */
  private void leaveTheStateOfTheOlderVersion() {
    StoredLedger unheard = new StoredLedger(earth.replica.state.store(), earth.zones);
    Draft draft = unheard.draft(Name.of("earth."));
    draft.apply(new Delta(Serials.with(draft.soa(), 2), List.of(RecordText.parse(OWN)), List.of()));
    unheard.commit(draft);
    earth.replica.state.store().delete(PartialTable.WILDCARDS_NOTED.key().toBytes());
  }
}
