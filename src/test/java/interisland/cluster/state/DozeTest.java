package interisland.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Scheduler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DozeTest {
  private final Scheduler scheduler = new Scheduler();
  private final Doze doze = new Doze(scheduler.newHost());
  private int polls;

  @BeforeEach
  void fallAsleep() {
    doze.repeat(100, () -> polls++);
    scheduler.runFor(20_000);
  }

  @Test
  void aRoutineCommandIsFollowedAtOnceButOnlyBriefly() {
    doze.stirBriefly();
    assertThat(pollsIn(1)).isPositive();
    assertThat(pollsIn(1500)).isGreaterThanOrEqualTo(10);
    assertThat(pollsIn(5000)).isEqualTo(10);
  }

  @Test
  void aRoutineCommandDoesNotShortenTheWatchAfterAnother() {
    doze.stir();
    doze.stirBriefly();
    scheduler.runFor(9000);
    assertThat(pollsIn(1000)).isGreaterThanOrEqualTo(10);
  }

  private int pollsIn(long millis) {
    polls = 0;
    scheduler.runFor(millis);
    return polls;
  }
}
