package interisland.replication.feed.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PieceTurnsTest {
  @Test
  void theTransactionNearestItsEndGoesFirstAndTheOthersStillMove() {
    PieceTurns turns = new PieceTurns();
    int[] left = {1000, 81, 1000};
    while (left[1] > 0) {
      for (int zone = 0; zone < left.length && left[1] > 0; zone++) {
        left[zone] -= turns.take(zone, left[zone]) ? 1 : 0;
      }
    }
    assertThat(left[0]).isBetween(985, 991);
    assertThat(left[2]).isBetween(985, 991);
  }
}
