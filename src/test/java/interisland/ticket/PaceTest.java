package interisland.ticket;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  private final Pace pace = new Pace(0);
  private long nanos;

  private int pauseAfterASecondAt(int missesPerSecond) {
    int pause = -1;
    for (int i = 0; i < missesPerSecond; i++) {
      nanos += 1_000_000_000 / missesPerSecond;
      pause = pace.pauseMs(1, nanos);
    }
    return pause;
  }

  @Test
  void thePauseRisesAndFallsWithTheRate() {
    assertThat(pauseAfterASecondAt(150)).isZero();
    assertThat(pauseAfterASecondAt(400)).isBetween(2, 3);
    assertThat(pauseAfterASecondAt(2500)).isEqualTo(8);
    assertThat(pauseAfterASecondAt(6000)).isEqualTo(Pace.MAX_PAUSE_MS);
    assertThat(pauseAfterASecondAt(1)).isZero();
  }
}
