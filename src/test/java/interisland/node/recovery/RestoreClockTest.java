package interisland.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import interisland.base.health.Refusal;
import interisland.node.recovery.RestoreClock.Reading;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoreClockTest {
  private static final long MINUTE = 60_000;

  /** The restore is at minute 100 of the clock and of the boot "a". All times are in minutes. */
  @ParameterizedTest
  @CsvSource({
    "a slow operator, a, 700, 700, 700, false",
    "a prompt reboot, b, 1, 103, 103, false",
    "a clock that is set once the gateway runs, a, 101, 101, 1541, false",
    "a fast clock that is set right again, a, 101, 161, 101, false",
    "a clock that jumped before the start, a, 101, 161, 161, true",
    "a reboot into local time, b, 1, 162, 162, true"
  })
  void onlyAJumpBeforeTheStartIsAskedAboutAndOnlyOnce(
      String what,
      String boot,
      long up,
      long atStart,
      long atResume,
      boolean asks,
      @TempDir Path folder) {
    new RestoreClock(folder, () -> new Reading(100 * MINUTE, "a", 100 * MINUTE)).noteRestore();
    var walls = List.of(atStart, atResume, atResume).iterator();
    var clock =
        new RestoreClock(folder, () -> new Reading(walls.next() * MINUTE, boot, up * MINUTE));

    assertThat(catchThrowable(clock::requireChecked) instanceof Refusal).as(what).isEqualTo(asks);
    assertThatCode(clock::requireChecked).doesNotThrowAnyException();
  }
}
