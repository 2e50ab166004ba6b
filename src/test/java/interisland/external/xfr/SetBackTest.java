package interisland.external.xfr;

import static interisland.external.xfr.Rig.BOUND_MS;
import static interisland.external.xfr.Rig.EARTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The island's clocks run ahead for a while, and are set right after its primary has died. */
class SetBackTest {
  private static final long ERROR_MS = 2 * BOUND_MS;
  private static final long DEAD_MS = ERROR_MS + BOUND_MS / 2;

  private final Rig rig = new Rig();

  private void setClock(long errorMs) {
    rig.replica.reportClock(rig.skippedMs);
    rig.skippedMs = errorMs;
    rig.replica.reportClock(errorMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theZoneKeepsItsTrueAge(boolean confirmedByTheFastClock) {
    if (confirmedByTheFastClock) {
      setClock(ERROR_MS);
    }
    rig.serve("earth.", 1);
    rig.follow("earth.", false);
    rig.dialer.script = _ -> List.of();
    rig.scheduler.runFor(DEAD_MS);
    setClock(ERROR_MS);
    rig.infoChanges.clear();

    setClock(0);

    long ageMs = rig.replica.state.clock().now() - rig.earth().info().confirmedAt();
    assertThat(ageMs).isBetween(DEAD_MS, DEAD_MS + 10_000);
    assertThat(rig.infoChanges.contains(EARTH)).isEqualTo(confirmedByTheFastClock);
  }
}
