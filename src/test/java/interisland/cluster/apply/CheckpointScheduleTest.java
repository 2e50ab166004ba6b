package interisland.cluster.apply;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Scheduler;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.folder.Manifest;
import interisland.cluster.log.Mark;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointScheduleTest {
  private long replayMs;

  @ParameterizedTest
  @CsvSource({"1, 200", "150, 1050", "1500, 4000"})
  void largerZonesAreWrittenLessOften(long megabytes, long dueMs) {
    CheckpointSchedule schedule =
        new CheckpointSchedule(
            CheckpointPolicy.DEFAULT,
            new Scheduler().newHost(),
            () -> replayMs * 1_000_000,
            () -> {});
    schedule.published(
        new Manifest(
            1,
            new Mark(1, 1, List.of()),
            List.of(
                new Manifest.File("zones", megabytes * 1_000_000, 0),
                new Manifest.File("store/values-1.blob", 1L << 32, 0))));
    replayMs = dueMs - 1;
    assertThat(schedule.isDue(2, true, false)).isFalse();
    replayMs = dueMs;
    assertThat(schedule.isDue(2, true, false)).isTrue();
    assertThat(schedule.isDue(2, false, false)).as("while it catches up").isFalse();
    schedule.written(schedule.begun(0), 2);
    assertThat(schedule.isDue(3, true, false)).isFalse();
  }
}
