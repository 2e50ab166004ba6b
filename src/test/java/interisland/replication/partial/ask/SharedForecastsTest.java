package interisland.replication.partial.ask;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedForecastsTest {
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;

  @Test
  void anUnsentNameIsSoonToldThatItHasMissedAContact() {
    Routes routes =
        new Routes(
            List.of(
                new Contact("mars", "earth", 0, HOUR, DAY, 2_000_000, HOUR / 3, HOUR / 3),
                new Contact("earth", "mars", 0, 9 * DAY, 0, 2_000_000, HOUR / 3, HOUR / 3)));
    SharedForecasts forecasts = new SharedForecasts("mars");
    Forecast.Queue queue = new Forecast.Queue(32, HOUR / 2, 20, 20);

    assertThat(forecasts.back(routes, "earth", queue, 0, HOUR - 100).orElseThrow())
        .isLessThan(2 * HOUR);
    assertThat(forecasts.back(routes, "earth", queue, 0, HOUR + 1900).orElseThrow())
        .isGreaterThan(DAY);
  }
}
