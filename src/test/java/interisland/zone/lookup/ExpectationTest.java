package interisland.zone.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class ExpectationTest {
  @Test
  void aTimeIsRoundedUpAndAlwaysHasItsSeconds() {
    for (long second = 1_799_999_900; second < 1_800_000_100; second++) {
      assertThat(Expectation.of(second * 1000 - 1).text())
          .isEqualTo(Instant.ofEpochSecond(second).toString());
    }
  }
}
