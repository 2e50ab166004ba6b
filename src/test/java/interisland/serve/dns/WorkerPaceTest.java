package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerPaceTest {
  private static final long SECOND = 1_000_000_000;
  private static final long ROUND = 200_000;
  private static final int SLOTS = 2 * UdpWorker.BATCH_SLOTS;

  private WorkerPace pace = new WorkerPace(Shedding.BURST_QUERIES, 0);
  private final Random random = new Random(1);
  private long now;

  @ParameterizedTest
  @CsvSource({"3000, 400", "10000, 270", "100000, 325"})
  void independentClientsShareFewRounds(int rate, int mostRounds) {
    assertThat(roundsInASecondAt(rate))
        .isBetween((int) (SECOND / WorkerPace.MAX_GAP_NANOS), mostRounds);
  }

  @Test
  void aSmallSocketIsEmptiedBeforeItIsHalfFull() {
    pace = new WorkerPace(512, 0);
    assertThat(roundsInASecondAt(100_000)).isBetween(100_000 / 256, 650);
  }

  @ParameterizedTest
  @CsvSource({"1, 220000", "2, 700000", "20, 600000", "100, 900000"})
  void aClientThatWaitsForItsRepliesIsHardlyHeldUp(int outstanding, long mostMeanNanos) {
    roundsInASecondAt(10_000);
    long began = now;
    long turnaround = ROUND + (outstanding - 1) * 4000L;
    for (int i = 0; i < 1000; i++) {
      long span = Math.max(turnaround, pace.nanosToGather(now, 0));
      now += span;
      pace.took(outstanding, false, span - turnaround, now);
    }
    assertThat((now - began) / 1000).isLessThan(mostMeanNanos);
  }

  @ParameterizedTest
  @CsvSource({"20, 200000", "16, 100000", "10, 250000"})
  void soDoClientsBehindACardThatDeliversInBursts(int burst, long apartNanos) {
    int rounds = 0;
    long delivered = 0;
    for (; now < 10 * SECOND; rounds++) {
      now = Math.max((delivered + 1) * apartNanos, now + pace.nanosToGather(now, ROUND));
      now += random.nextLong(apartNanos);
      long bursts = now / apartNanos - delivered;
      delivered += bursts;
      pace.took((int) bursts * burst, false, now % apartNanos, now);
    }
    assertThat(rounds / 10).isLessThan(1100);
  }

  @Test
  void aBacklogIsTakenAtOnceEvenWhileARoundIsUnderWay() {
    roundsInASecondAt(10_000);
    pace.took(SLOTS, true, 0, now);
    assertThat(pace.nanosToGather(now, ROUND)).isZero();
  }

  @Test
  void inAHurryNeitherTheGapNorALongRoundHoldsQueriesForOverAMillisecond() {
    roundsInASecondAt(10_000);
    assertThat(pace.nanosToGather(now, ROUND)).isGreaterThan(2_000_000);
    assertThat(pace.nanosToGatherInAHurry(now, 20 * ROUND)).isEqualTo(1_000_000);
  }

  /** The mean of ten seconds of Poisson arrivals. */
  private int roundsInASecondAt(int rate) {
    int rounds = 0;
    long next = now;
    for (long end = now + 10 * SECOND; now < end; rounds++) {
      now = Math.max(next, now + pace.nanosToGather(now, ROUND));
      int queries = 0;
      long last = now;
      for (; next <= now && queries < SLOTS; queries++) {
        last = next;
        next += (long) (random.nextExponential() * SECOND / rate);
      }
      pace.took(queries, queries == SLOTS, now - last, now);
    }
    return rounds / 10;
  }
}
