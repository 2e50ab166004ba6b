package interisland.base.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class IslandClockTest {
  private static final long START = 1_800_000_000_000L;
  private static final long SKIP = 1_209_600_000L;

  @Test
  void aSkipThatReachesTheLogBeforeThisMachineCountsOnce() {
    AtomicLong machine = new AtomicLong(START);
    IslandClock clock = new IslandClock(machine::get, new Scheduler().newHost());
    clock.follow(AgreedTime.from(START));
    clock.joined();

    clock.follow(AgreedTime.from(START + SKIP));
    assertThat(clock.elapsed()).isEqualTo(START + SKIP);
    machine.addAndGet(SKIP);

    assertThat(clock.elapsed()).isEqualTo(START + SKIP);
    assertThat(clock.now()).isEqualTo(START + SKIP);
  }
}
