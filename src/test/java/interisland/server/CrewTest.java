package interisland.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CrewTest {
  @Test
  void onlyLargeBatchesNeedMoreThanTheFirstWorker() {
    Crew crew = new Crew(0);
    crew.took(Pace.ENOUGH_QUERIES - 1, 0);
    assertThat(crew.needs(0, 1)).isTrue();
    assertThat(crew.needs(1, 1)).isFalse();
    crew.took(Pace.ENOUGH_QUERIES, 1);
    assertThat(crew.needs(1, Crew.LINGER_NANOS)).isTrue();
    assertThat(crew.needs(1, Crew.LINGER_NANOS + 1)).isFalse();
  }
}
