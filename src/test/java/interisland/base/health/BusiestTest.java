package interisland.base.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BusiestTest {
  @Test
  void oneNameInFiftyStandsOutOfAFloodAndIsThenForgotten() {
    Busiest<String> names = new Busiest<>(name -> name);
    for (int i = 0; i < 500_000; i++) {
      names.add(i % 50 == 0 ? "hot" : "junk" + i, 1, 0);
    }
    Busiest.Entry first = names.top(Duration.ofMinutes(6).toNanos()).getFirst();
    assertThat(first.name()).isEqualTo("hot");
    assertThat(first.count()).isBetween(10_000L - 500_000 / 128, 10_000L);
    assertThat(names.top(Duration.ofMinutes(11).toNanos())).isEmpty();
  }
}
