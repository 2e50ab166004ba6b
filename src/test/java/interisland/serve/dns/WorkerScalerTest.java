package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WorkerScalerTest {
  @Test
  void theBacklogsOfStallsAreNoRushButASecondOfLargeBatchesIs() {
    WorkerScaler crew = new WorkerScaler(0);
    long now = 0;
    for (int stall = 0; stall < 20; stall++) {
      now += 2 * WorkerScaler.LINGER_NANOS;
      crew.took(WorkerScaler.LARGE_BATCH, now);
      assertThat(crew.isRushed(now)).isFalse();
    }
    for (long end = now + WorkerScaler.RUSH_NANOS; now < end; ) {
      assertThat(crew.isRushed(now)).isFalse();
      now += WorkerScaler.LINGER_NANOS / 2;
      crew.took(WorkerScaler.LARGE_BATCH, now);
    }
    assertThat(crew.isRushed(now)).isTrue();
  }

  @Test
  void onlyLargeBatchesNeedMoreThanTheFirstWorker() {
    WorkerScaler crew = new WorkerScaler(0);
    crew.took(WorkerScaler.LARGE_BATCH - 1, 0);
    assertThat(crew.needs(0, 1)).isTrue();
    assertThat(crew.needs(1, 1)).isFalse();
    crew.took(WorkerScaler.LARGE_BATCH, 1);
    assertThat(crew.needs(1, WorkerScaler.LINGER_NANOS)).isTrue();
    assertThat(crew.needs(1, WorkerScaler.LINGER_NANOS + 1)).isFalse();
  }
}
