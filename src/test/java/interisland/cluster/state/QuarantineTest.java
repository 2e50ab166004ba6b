package interisland.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QuarantineTest {
  private long now;
  private final Quarantine quarantine = new Quarantine(() -> now);

  @Test
  void onlyTheKindThatFailedRestsAndInProportion() {
    quarantine.applying(4, Integer.class);
    quarantine.passed(4);
    quarantine.failed();
    quarantine.applying(5, String.class);
    quarantine.failed();
    quarantine.applying(4, Integer.class);
    quarantine.passed(4);
    now = 100;
    quarantine.passed(5);
    now = 999;
    assertThat(quarantine.holds(String.class)).isTrue();
    assertThat(quarantine.holds(Integer.class)).isFalse();
    now = 1000;
    assertThat(quarantine.holds(String.class)).isFalse();
  }
}
