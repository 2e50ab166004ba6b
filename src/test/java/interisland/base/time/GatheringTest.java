package interisland.base.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatheringTest {
  private static final long MS = 1_000_000;

  private final Gathering gathering = new Gathering(12, 0);

  @ParameterizedTest
  @ValueSource(ints = {10, 100, 200, 1000, 20_000})
  void independentClientsGetAboutTheLongestPause(int perSecond) {
    Random random = new Random(1);
    long next = 0;
    long free = 0;
    long paused = 0;
    for (int batch = 0; batch < 2000; batch++) {
      long now = Math.max(next, free);
      long last = next;
      for (; next <= now; next += (long) (random.nextExponential() * 1000 * MS / perSecond)) {
        last = next;
      }
      free = now + gathering.pauseMs(last, now) * MS;
      paused += free - now;
    }
    assertThat(paused / 2000).isBetween(11 * MS, 12 * MS);
  }

  @Test
  void aClientThatWaitsForEachReplyIsSlowedByLessThanHalf() {
    long now = 0;
    long came = 0;
    for (int batch = 0; batch < 2000; batch++) {
      long free = now + gathering.pauseMs(came, now) * MS;
      came = now + 2 * MS;
      now = Math.max(came, free);
    }
    assertThat(now / 2000).isLessThan(3 * MS);
  }
}
