package interisland.external.xfr;

import static interisland.external.xfr.Rig.EARTH;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.origin.serial.Leaps;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A restored island has taken over a zone at serial 10, which made it leap. */
class ShiftTest {
  private static final String WWW = "www.earth. 60 IN A 10.0.0.1";
  private static final String SIGNATURE = "earth. 60 IN RRSIG SOA 13 1 60 9 1 1 earth. AQNR";

  private final Rig rig = new Rig();
  private long leap;

  @BeforeEach
  void takeOver() {
    rig.serve("earth.", 10);
    rig.follow("earth.", false);
    rig.replica.entry(() -> new Leaps(rig.replica.state, rig.ledger).restore(100_000_000));
    rig.order(new UpstreamCommand.Unfollow(EARTH, false));
    leap = rig.serial() - 10;
    assertThat(leap).isEqualTo(100_000_000);
  }

  @Test
  void theSamePrimaryIsFollowedSerialBySerial(@TempDir Path folder) {
    rig.follow("earth.", false);
    assertThat(rig.alarms()).isEmpty();
    rig.replica.restart(folder);
    long sequence = rig.earth().head().sequence();

    rig.transfers.put(Type.IXFR, Rig.records(12, 10, 11, 11, 12, WWW, 12));
    publish(12, WWW);

    assertFollowedAt(12 + leap);
    assertThat(rig.earth().head().sequence()).isEqualTo(sequence + 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItIsAfterASecondRemoval(boolean drop) {
    rig.follow("earth.", false);
    publish(11);
    rig.order(new UpstreamCommand.Unfollow(EARTH, drop));
    rig.follow("earth.", false);
    publish(12, WWW);

    assertFollowedAt(12 + leap);
  }

  @Test
  void aPrimaryThatPassesTheZoneGivesItsOwnSerialsAgain() {
    rig.follow("earth.", false);
    publish(50 + leap);
    publish(51 + leap, WWW);
    assertFollowedAt(51 + leap);

    publish(60);
    assertThat(rig.alarms()).containsExactly("primary-behind");
  }

  @Test
  void soDoesOneWhoseZoneIsRewoundByName() {
    rig.follow("earth.", false);
    publish(11, WWW);
    rig.rewind("*.");
    assertFollowedAt(11 + leap);
    rig.rewind("earth.");
    assertFollowedAt(11);
  }

  @Test
  void aPrimaryThatWentBackIsStillBehind() {
    rig.serve("earth.", 9, WWW);
    rig.follow("earth.", false);
    assertWaitsForRewindTo(9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSignedSerialIsNeverShifted(boolean signedLater) {
    if (!signedLater) {
      rig.serve("earth.", 11, WWW, SIGNATURE);
    }
    rig.follow("earth.", false);
    rig.transfers.put(Type.IXFR, Rig.records(11, 10, 11, WWW, SIGNATURE, 11));
    publish(11, WWW, SIGNATURE);
    assertWaitsForRewindTo(11);
  }

  private void assertWaitsForRewindTo(long serial) {
    assertThat(rig.alarms()).containsExactly("primary-behind");
    assertThat(rig.serial()).isEqualTo(10 + leap);
    rig.rewind("earth.");
    assertFollowedAt(serial);
  }

  private void assertFollowedAt(long serial) {
    assertThat(rig.alarms()).isEmpty();
    assertThat(rig.serial()).isEqualTo(serial);
    assertThat(rig.earth().exists(Name.of("www.earth."))).isTrue();
  }

  private void publish(long serial, String... records) {
    rig.serve("earth.", serial, records);
    rig.notifyOf("earth.");
  }
}
