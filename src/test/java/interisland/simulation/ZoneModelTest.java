package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.file.RecordText;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which second leaps the model allows, with the serials of seed 700363. */
class ZoneModelTest {
  private static final int MARGIN = 100_000_000;
  private static final int BACKUP = 479_815_477;
  private static final int RESTORED = 915_108_884;

  /** Newer than the restored serial, and more than half the range past the backup's. */
  private static final int FAR = (int) 2_644_636_120L;

  @Test
  void aSerialOfAnEpochAfterTheBackupMayBePassed() {
    ZoneModel zone = restoredOverALostEpoch();
    zone.leapAgain(FAR + MARGIN, 0);
    assertThat(zone.head().serial).isEqualTo(FAR + MARGIN);
  }

  @Test
  void itMayBePassedOnlyByTheMargin() {
    ZoneModel zone = restoredOverALostEpoch();
    zone.leapAgain(FAR + MARGIN + 1, 0);
    assertThat(zone.head().serial).isEqualTo(RESTORED);
  }

  @Test
  void theSameSerialFromBeforeTheBackupMovesNothing() {
    ZoneModel zone = zone(FAR);
    zone.restore(World.START + 1, zone.first(), BACKUP);
    zone.restore(World.START + 2, zone.head(), RESTORED);
    zone.leapAgain(FAR + MARGIN, 0);
    assertThat(zone.head().serial).isEqualTo(RESTORED);
  }

  private static ZoneModel restoredOverALostEpoch() {
    ZoneModel zone = zone(BACKUP);
    zone.restore(World.START + 1, zone.first(), FAR);
    zone.restore(World.START + 2, zone.first(), RESTORED);
    return zone;
  }

  private static ZoneModel zone(int serial) {
    Rr soa =
        Serials.with(
            RecordText.parse("ceres. 300 IN SOA ns.nowhere. root.nowhere. 1 60 60 60 300"), serial);
    return new ZoneModel("ceres", World.HOUR, soa, List.of(soa));
  }
}
