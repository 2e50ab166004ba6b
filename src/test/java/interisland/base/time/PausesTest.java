package interisland.base.time;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PausesTest {
  private final Scheduler scheduler = new Scheduler();
  private final Scheduler.Host process = scheduler.newHost();
  private final Pauses pauses = new Pauses(process);

  @Test
  void aProcessThatIsOnlyIdleHasNone() {
    long start = pauses.beforeArrival();
    scheduler.runFor(60_000);
    assertThat(pauses.anySince(start)).isFalse();
  }

  @Test
  void oneIsSeenBeforeTheLoopRunsAgainAndCountsUntilWhatWaitedIsRead() {
    process.pause();
    scheduler.runFor(2000);
    assertThat(pauses.anySince(pauses.beforeArrival())).isTrue();
    assertThat(pauses.anySince(pauses.now())).isFalse();
    process.resume();
    scheduler.runFor(9000);
    assertThat(pauses.anySince(pauses.beforeArrival())).isTrue();
    scheduler.runFor(1000);
    assertThat(pauses.anySince(pauses.beforeArrival())).isFalse();
  }
}
