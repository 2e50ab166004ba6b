package interisland.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RightOfWayTest {
  private static final long MS = 1_000_000;

  private final List<Boolean> changes = new ArrayList<>();
  private long cpu;
  private long now;
  private final RightOfWay way = new RightOfWay(() -> cpu, changes::add, 0);

  @Test
  void aThreadThatTurnsBusyGivesWayWithinAPeriodHoweverLongItIdled() {
    work(30, 40);
    assertThat(changes).containsExactly(true);
    now += 60_000 * MS;
    work(100, 21);
    assertThat(changes).containsExactly(true, false);
  }

  @Test
  void shortLullsDoNotGiveItBack() {
    for (int i = 0; i < 10; i++) {
      work(90, 40);
      work(10, 400);
    }
    assertThat(changes).isEmpty();
    work(10, 120);
    assertThat(changes).containsExactly(true);
  }

  private void work(int percent, int millis) {
    for (int i = 0; i < millis; i++) {
      now += MS;
      cpu += MS * percent / 100;
      way.review(now);
    }
  }
}
