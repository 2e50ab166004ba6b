package interisland.cluster.fence;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PassingTimeTest {
  private static final long MS = 1_000_000;

  private final PassingTime time = new PassingTime();

  @Test
  void quickPeersAreTurnedToAtOnce() {
    time.took(MS / 2, -MS);
    assertThat(time.patienceNanos(0)).isEqualTo(2 * MS);
  }

  @Test
  void aNodeWaitsAsLongAsTheSlowestAnswerOfLateUpToALimit() {
    time.took(15 * MS, 0);
    time.took(5 * MS, 1000 * MS);
    assertThat(time.patienceNanos(1999 * MS)).isEqualTo(15 * MS);
    assertThat(time.patienceNanos(2000 * MS)).isEqualTo(2 * MS);
    time.took(90 * MS, 3000 * MS);
    assertThat(time.patienceNanos(3000 * MS)).isEqualTo(40 * MS);
  }
}
