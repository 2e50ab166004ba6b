package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PressureGaugeTest {
  private static final long MS = 1_000_000;

  @ParameterizedTest
  @CsvSource({
    "0, 0, LIGHT",
    "500, 0, LIGHT",
    "0, 100, LIGHT",
    "700, 0, HEAVY",
    "1000, 400, HEAVY",
    "400, 1000, OVERLOAD",
    "1700, 0, OVERLOAD"
  })
  void eachSecondOfTwoWorkersIsJudgedByItself(int calmMs, int sheddingMs, Pressure expected) {
    PressureGauge gauge = new PressureGauge(2, 0);
    gauge.answered(calmMs * MS, false);
    gauge.answered(sheddingMs * MS, true);
    assertThat(gauge.read(1000 * MS)).isEqualTo(expected);
    assertThat(gauge.read(2000 * MS)).isEqualTo(Pressure.LIGHT);
  }
}
