package interisland.external.xfr;

import static interisland.external.xfr.Rig.EARTH;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.origin.serial.Leaps;
import interisland.origin.suffixes.Resume;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored island has taken over a zone at serial 10, which made it leap. */
class LeapBeforePrimaryTest {
  private static final String WWW = "www.earth. 60 IN A 10.0.0.1";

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
  @KnownBug("KW4")
  void theSamePrimaryIsFollowedAgain() {
    rig.follow("earth.", false);
    publish(11, WWW);
    assertThat(rig.earth().exists(Name.of("www.earth."))).as("KW4").isTrue();
  }

  @Test
  void aPrimaryThatPassesTheLeapIsFollowed() {
    rig.serve("earth.", 50 + leap, WWW);
    rig.follow("earth.", false);
    assertFollowedAt(50 + leap);
  }

  /** A later restore could not know of a serial that the island had made up. */
  @ParameterizedTest
  @ValueSource(longs = {9, 11})
  void aPrimarysRecordsAreShownOnlyAtItsOwnSerial(long serial) {
    rig.serve("earth.", serial, WWW);
    rig.follow("earth.", false);
    assertWaitsForRewindTo(serial);
  }

  @Test
  void aPrimaryBelowTheLeapIsRefused() {
    markRestored();
    rig.serve("earth.", 11, WWW);
    assertThat(vet().exceptionNow()).hasMessageContaining("is 100000010, and the primary has 11");
    assertThat(vet().exceptionNow()).hasMessageContainingAll("zone remove", "rewind earth.");
  }

  @Test
  void aPrimaryThatGivesNoSerialIsRefused() {
    markRestored();
    rig.zones.clear();
    assertThat(vet().exceptionNow()).hasMessageContaining("the primary gives none");
    assertThat(vet().exceptionNow()).hasMessageNotContainingAny("zone remove", "rewind");
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 11})
  void aPrimaryThatHasReachedTheLeapIsNotRefused(long serial) {
    markRestored();
    rig.serve("earth.", serial + leap);
    assertThat(vet()).isCompleted();
  }

  private void markRestored() {
    rig.replica.entry(rig.suffixes::pause);
    rig.order(Resume.ALL);
  }

  private CompletableFuture<?> vet() {
    var vetted = rig.refresher.vet(new Source(EARTH, Rig.PRIMARY, Rig.BOUND_MS, false, null));
    rig.scheduler.runFor(3000);
    return vetted;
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
