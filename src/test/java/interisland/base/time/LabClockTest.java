package interisland.base.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LabClockTest {
  private static final long START = 1_000_000_000_000L;
  private static final long YEAR = 365 * 86_400_000L;

  @TempDir Path folder;

  @Test
  void standsBeforeItsStartUntilItIsRun() throws Exception {
    LabClock clock = LabClock.create(folder.resolve("clock"), START, 1000);
    Thread.sleep(5);
    assertThat(clock.now()).isEqualTo(START - 1);
    clock.skipTo(START);
    Thread.sleep(5);
    assertThat(clock.now()).isGreaterThanOrEqualTo(START + 5000);
  }

  @Test
  void everyReaderSeesASkipAndNoneGoesBack() throws IOException {
    LabClock writer = LabClock.create(folder.resolve("clock"), START, 1);
    LabClock reader = LabClock.open(folder.resolve("clock"));
    writer.skipTo(START + YEAR);
    writer.skipTo(START);
    writer.setSpeed(0.5);
    assertThat(reader.now()).isBetween(START + YEAR, START + YEAR + YEAR / 365);
    assertThat(reader.speed()).isEqualTo(0.5);
  }

  @Test
  void anotherFileIsRefused() throws IOException {
    Path file = Files.writeString(folder.resolve("clock"), "noon");
    assertThatThrownBy(() -> LabClock.open(file)).hasMessageContaining("not a lab's clock");
  }
}
