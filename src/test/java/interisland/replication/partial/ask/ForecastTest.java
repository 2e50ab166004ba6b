package interisland.replication.partial.ask;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A million names of 100 bytes each way, which with overhead take 140 s at 8 Mbit/s. */
class ForecastTest {
  private static final long OPENS = 1_000_000;
  private static final long LIGHT = 50_000;
  private static final Forecast.Queue QUEUE = new Forecast.Queue(1_000_000, 0, 100, 100);

  private final List<Contact> contacts = new ArrayList<>();

  private void link(String a, String b, long start, long end, long bitsPerSecond, long delay) {
    contacts.add(new Contact(a, b, start, end, 0, bitsPerSecond, delay, delay, Contact.FOR_EVER));
    contacts.add(new Contact(b, a, start, end, 0, bitsPerSecond, delay, delay, Contact.FOR_EVER));
  }

  private long secondsAfterOpening() {
    return (Forecast.back(new Routes(contacts), "mars", "earth", QUEUE, 5, 5).orElseThrow() - OPENS)
        / 1000;
  }

  @Test
  void aQueueFlowsThroughEqualLinksOnceAndNotOnceForEach() {
    link("mars", "relay", OPENS, 9 * OPENS, 8_000_000, 0);
    link("relay", "earth", OPENS, 9 * OPENS, 8_000_000, LIGHT);
    assertThat(secondsAfterOpening()).isEqualTo(100 + 140);
  }

  @Test
  void sharedForecastsAreNearToExactOnesAlsoWhereAWindowEnds() {
    link("mars", "earth", OPENS, OPENS + 100_000, 8_000_000, LIGHT / 10);
    link("mars", "earth", 2 * OPENS, 9 * OPENS, 8_000_000, LIGHT / 10);
    Routes routes = new Routes(contacts);
    SharedForecasts shared = new SharedForecasts("mars");
    for (long names = 16, now = 5; names < 5_000_000; names += names / 100 + 1, now += 7) {
      for (long sentAt : new long[] {0, 5}) {
        long from = sentAt == 0 ? now : sentAt;
        long least =
            Forecast.back(routes, "mars", "earth", QUEUE.of(names - names / 32), from, now)
                .orElseThrow();
        long exact =
            Forecast.back(routes, "mars", "earth", QUEUE.of(names), from, now).orElseThrow();
        assertThat(shared.back(routes, "earth", QUEUE.of(names), sentAt, now).orElseThrow())
            .isBetween(least - 1000, exact + 1000);
      }
    }
    assertThat(shared.back(new Routes(List.of()), "earth", QUEUE, 5, 8000)).isEmpty();
  }

  @Test
  void whatAWindowCannotCarryWaitsForTheNext() {
    link("mars", "earth", OPENS, OPENS + 100_000, 8_000_000, 0);
    link("mars", "earth", 2 * OPENS, 3 * OPENS, 8_000_000, 0);
    assertThat(secondsAfterOpening()).isEqualTo(1000 + 40);
  }
}
