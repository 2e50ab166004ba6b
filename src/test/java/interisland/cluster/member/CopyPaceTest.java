package interisland.cluster.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy crosses one link, in whose queue its chunks and its probes wait alike. */
class CopyPaceTest {
  private static final long MS = 1_000_000;
  private static final long SECONDS = 20;

  @Test
  void onlyASlowCopyIsCompressedAndItsPaceCountsWhatIsSent() {
    CopyPace pace = new CopyPace(0);
    assertThat(pace.packs()).isTrue();
    for (int chunk = 0; chunk < 100; chunk++) {
      pace.unpacked(25_000, 100_000);
    }
    pace.asked(128_000, true, 0);
    assertThat(pace.waitNanos(0)).isCloseTo(MS, withinPercentage(1));
    for (int probe = 0; probe < 10; probe++) {
      pace.probed(MS, 0);
    }
    assertThat(pace.packs()).isFalse();
  }

  /** {@code noisy} is the share of the probes that a busy machine delays besides. */
  @ParameterizedTest
  @CsvSource({
    "12e6, 0",
    "40e6, 0",
    "120e6, 0",
    "1e9, 0",
    "120e6, 0.2",
    "1e9, 0.2",
    "120e6, 0.7",
    "1e9, 0.7"
  })
  void itFillsMostOfTheLinkAndKeepsItsQueueShort(double linkRate, double noisy) {
    Random random = new Random(1);
    CopyPace pace = new CopyPace(0);
    Deque<Long> arrivals = new ArrayDeque<>();
    long idleAt = 0;
    long bytes = 0;
    long probeSent = 0;
    long probeBack = MS;
    long longQueues = 0;
    for (long now = 0; now < SECONDS * 1000 * MS; now += MS) {
      while (!arrivals.isEmpty() && arrivals.element() <= now) {
        arrivals.remove();
      }
      if (now == probeBack + CopyPace.PROBE_MS * MS) {
        probeSent = now;
        long noise = random.nextDouble() < noisy ? random.nextInt(4, 11) * MS : 0;
        probeBack = Math.ceilDiv(Math.max(now, idleAt), MS) * MS + MS + noise;
      } else if (now == probeBack) {
        pace.probed(now - probeSent, now);
      }
      while (arrivals.size() < CheckpointCopy.WINDOW_CHUNKS && pace.waitNanos(now) <= 0) {
        int chunk = pace.chunkBytes(false);
        pace.asked(chunk, false, now);
        idleAt = Math.max(now, idleAt) + (long) (chunk * 1e9 / linkRate);
        arrivals.add(idleAt + MS);
        bytes += chunk;
      }
      longQueues += idleAt - now > 10 * MS ? 1 : 0;
    }
    assertThat(bytes / linkRate / SECONDS).isGreaterThan(0.7);
    assertThat(longQueues / 1000.0 / SECONDS)
        .as("the time with over 10 ms of queue")
        .isLessThan(0.1);
  }
}
