package interisland.cluster.apply;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Scheduler;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.folder.Manifest;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointScheduleTest {
  private static final List<Member> VOTERS =
      IntStream.range(0, 5).mapToObj(number -> new Member("m" + number, "a" + number)).toList();

  private final Scheduler scheduler = new Scheduler();
  private final Scheduler.Host loop = scheduler.newHost();
  private long replayMs;

  @ParameterizedTest
  @CsvSource({
    "zones, 1, 200",
    "zones, 150, 1050",
    "zones, 1500, 4000",
    "zone-range-1, 150, 200",
    "zone-range-1, 1600, 350",
    "zone-changes-1, 1600, 200"
  })
  void theMoreIsWrittenEachTimeTheRarerAreCheckpoints(String file, long megabytes, long dueMs) {
    CheckpointSchedule schedule = schedule(0, file, megabytes);
    replayMs = dueMs - 1;
    assertThat(schedule.isDue(2, true, false)).isFalse();
    replayMs = dueMs;
    assertThat(schedule.isDue(2, true, false)).isTrue();
    assertThat(schedule.isDue(2, false, false)).as("while it catches up").isFalse();

    schedule.written(schedule.begun(0), 2);
    assertThat(schedule.isDue(3, true, false)).isFalse();
  }

  @Test
  void membersWriteAtDifferentTimes() {
    List<CheckpointSchedule> all =
        IntStream.range(0, 5).mapToObj(member -> schedule(member, "zones", 1)).toList();
    for (int due = 0; due <= 5; due++) {
      replayMs = 101 + 20L * due;
      assertThat(all).filteredOn(each -> each.isDue(2, true, false)).hasSize(due);
    }
  }

  @ParameterizedTest
  @CsvSource({"1", "10"})
  void aSlowDrainIsNoLull(int secondsBetweenBursts) {
    CheckpointSchedule schedule = schedule(0, "zones", 1500);
    while (replayMs < 3900) {
      replayMs += 30;
      schedule.applied(1);
      scheduler.runFor(1000L * secondsBetweenBursts);
      assertThat(schedule.isDue(2, true, false)).isFalse();
    }
    scheduler.runFor(41_000);
    assertThat(schedule.isDue(2, true, false)).isTrue();
  }

  @Test
  void aLullKeepsTheRestAfterACheckpoint() {
    CheckpointSchedule schedule = schedule(0, "zones", 150);
    CheckpointSchedule.Attempt slow = schedule.begun(loop.nanos());
    scheduler.runFor(1000);
    schedule.written(slow, 2);
    replayMs = 300;
    schedule.applied(1);
    scheduler.runFor(8000);
    assertThat(schedule.isDue(3, true, false)).isFalse();
    scheduler.runFor(1500);
    assertThat(schedule.isDue(3, true, false)).isTrue();
  }

  @Test
  void aLullIsNotWorthACheckpointThatSparesLittle() {
    CheckpointSchedule schedule = schedule(0, "zones", 1);
    replayMs = 150;
    schedule.applied(1);
    scheduler.runFor(60_000);
    assertThat(schedule.isDue(2, true, false)).isFalse();
  }

  private CheckpointSchedule schedule(int member, String file, long megabytes) {
    CheckpointSchedule schedule =
        new CheckpointSchedule(
            VOTERS.get(member),
            new CheckpointPolicy(32 << 20, 200, 128 << 20),
            loop,
            () -> replayMs * 1_000_000,
            () -> {});
    schedule.published(
        new Manifest(
            1,
            new Mark(1, 1, VOTERS),
            List.of(
                new Manifest.File(file, megabytes * 1_000_000, 0),
                new Manifest.File("store/values-1.blob", 1L << 32, 0))));
    return schedule;
  }
}
