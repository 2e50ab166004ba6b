package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WorkerScalerTest {
  @Test
  void onlyLargeBatchesNeedMoreThanTheFirstWorker() {
    WorkerScaler crew = new WorkerScaler(0);
    crew.took(WorkerPace.ENOUGH_QUERIES - 1, 0);
    assertThat(crew.needs(0, 1)).isTrue();
    assertThat(crew.needs(1, 1)).isFalse();
    crew.took(WorkerPace.ENOUGH_QUERIES, 1);
    assertThat(crew.needs(1, WorkerScaler.LINGER_NANOS)).isTrue();
    assertThat(crew.needs(1, WorkerScaler.LINGER_NANOS + 1)).isFalse();
  }
}
