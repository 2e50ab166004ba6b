package interisland.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  private final Pace pace = new Pace(0);

  @Test
  void oneQuestionAtATimeWaitsOnlyOnABusyNode() {
    pace.took(1, false, false, 0);
    assertThat(pace.nanosToGather(0, 0)).isZero();
    pace.took(1, false, true, 0);
    assertThat(pace.nanosToGather(0, 0)).isEqualTo(505_000);
  }

  @Test
  void aBacklogIsTakenAtOnceEvenWhileARoundIsUnderWay() {
    pace.took(255, false, true, 0);
    assertThat(pace.nanosToGather(0, 500_000)).isEqualTo(1_775_000);
    pace.took(256, true, true, 0);
    assertThat(pace.nanosToGather(0, 500_000)).isZero();
  }
}
