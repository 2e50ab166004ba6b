package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Serials;
import interisland.dtn.directory.DirectoryCommand;
import interisland.zone.Zone;
import org.junit.jupiter.api.Test;

/** Faults of moves that are not mended. See journal/moves-left-open.md. */
class KnownMoveBugsTest extends AbsentSubscriber {
  @Test
  @KnownBug("serial-reused-ahead-of-papers")
  void aFileThatIsAddedAheadOfItsPapersReusesNoSerial() {
    startAndCutMarsOff();
    edit(earth, 2);
    earth.replica.entry(() -> earth.remove(APEX));
    sea.couriers.holdUp("luna");
    offer("luna");
    luna.order(new DirectoryCommand.Replace(earth.directory.federation()));
    luna.replica.entry(() -> luna.create(FARM, 9, 3));

    Zone zone = luna.zone(FARM);
    assertThat(zone.info().withheld() || Serials.of(zone.soa()) > 3)
        .as("serial-reused-ahead-of-papers")
        .isTrue();
  }
}
