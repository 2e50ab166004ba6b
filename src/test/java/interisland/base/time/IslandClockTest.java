package interisland.base.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void oneOfTwoClocksDoesNotSetTheIslandBack() {
    List<String> voters = List.of("a", "b", "c");
    AgreedTime time = AgreedTime.from(START);
    for (var report :
        List.of(Map.entry("c", 0), Map.entry("a", 3), Map.entry("b", 3), Map.entry("b", 1))) {
      var reading = new AgreedTime.Reading(report.getKey(), START, report.getValue() * SKIP, 1000);
      time = time.after(reading, voters);
    }
    assertThat(time.offset()).isEqualTo(3 * SKIP);

    time = time.after(new AgreedTime.Reading("a", START, SKIP, 1000), voters);
    assertThat(time.offset()).isEqualTo(SKIP);
  }

  @ParameterizedTest
  @CsvSource({"b,4", "c,3"})
  void aLeapTakesBackOnlyTheOffsetThatMayHaveStoodInForIt(String node, int skips) {
    List<String> voters = List.of("a", "b", "c");
    AgreedTime time = AgreedTime.from(START);
    for (String each : List.of("a", "b")) {
      time = time.after(new AgreedTime.Reading(each, START, 4 * SKIP, 1000), voters);
    }
    time = time.after(new AgreedTime.Reading(node, START + SKIP, SKIP, 1000), voters);
    assertThat(time.offset()).isEqualTo(skips * SKIP);
  }

  @Test
  void aLeapTakesBackAnOffsetThatHasStoodForADay() {
    List<String> voters = List.of("a", "b", "c");
    long later = START + AgreedTime.SETTLES_AFTER_MS;
    AgreedTime time = AgreedTime.from(START);
    for (long elapsed : List.of(START, later)) {
      for (String each : List.of("a", "b", "a")) {
        time = time.after(new AgreedTime.Reading(each, elapsed, SKIP, 1000), voters);
      }
    }
    assertThat(time.floor()).isEqualTo(SKIP);

    time = time.after(new AgreedTime.Reading("c", later + SKIP, 0, 1000), voters);
    time = time.after(new AgreedTime.Reading("a", later + SKIP, 0, 1000), voters);
    assertThat(time.offset()).isZero();
  }
}
