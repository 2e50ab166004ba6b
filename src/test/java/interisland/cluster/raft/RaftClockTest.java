package interisland.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Scheduler;
import org.junit.jupiter.api.Test;

class RaftClockTest {
  private final Scheduler scheduler = new Scheduler();
  private final RaftClock clock = new RaftClock(scheduler.newHost());

  @Test
  void aPauseOfOurOwnIsNotTakenForAPeersSilence() {
    long start = clock.millis();
    scheduler.runFor(100);
    assertThat(clock.millis() - start).isEqualTo(1000);
    scheduler.runFor(60_000);
    assertThat(clock.millis() - start).isEqualTo(2500);
  }

  @Test
  void timeoutsStretchOnlyWhileTheDiskStaysSlow() {
    clock.synced(400_000_000);
    assertThat(clock.realMillis(4000)).isEqualTo(400);
    clock.synced(400_000_000);
    assertThat(clock.realMillis(4000)).isEqualTo(4000);
    clock.synced(1_000_000);
    clock.synced(1_000_000);
    assertThat(clock.realMillis(4000)).isEqualTo(400);
  }
}
