package interisland.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CrewTest {
  private static final long MS = 1_000_000;

  private final List<Integer> deals = new ArrayList<>();
  private final Crew crew = new Crew(4, deals::add, 0);
  private long now;

  @Test
  void aLightLoadGoesToOneWorkerAndABurstToAllAtOnce() {
    firstTakes(2, 1100);
    assertThat(deals).containsExactly(1);
    crew.took(256, true, now);
    assertThat(deals).containsExactly(1, 4);
  }

  @Test
  void theFirstWorkersShareStandsForEveryones() {
    firstTakes(10, 3000);
    assertThat(deals).isEmpty();
    firstTakes(5, 1100);
    firstTakes(20, 3000);
    assertThat(deals).containsExactly(1);
    firstTakes(40, 40);
    assertThat(deals).containsExactly(1, 4);
  }

  private void firstTakes(int queriesEachMs, int millis) {
    for (int i = 0; i < millis; i++) {
      now += MS;
      crew.took(queriesEachMs, false, now);
    }
  }
}
