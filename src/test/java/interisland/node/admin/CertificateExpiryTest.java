package interisland.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateExpiryTest {
  private static final long DAY = Duration.ofDays(1).toMillis();

  /** Tharsis hears Earth but for a blackout from day 100 to day 160. */
  private final List<Contact> contacts =
      new Contact("earth", "tharsis", 0, 1000 * DAY, 0, 1_000_000, 1000, 1000)
          .without(100 * DAY, 160 * DAY);

  private final Federation federation =
      new Federation(
          List.of(
              new Party("earth", 1, Party.Kind.ISLAND, List.of(), List.of()),
              new Party("tharsis", 2, Party.Kind.ISLAND, List.of(), List.of())),
          contacts);

  @ParameterizedTest(name = "on day {0}, with {1} days left")
  @CsvSource({
    "0, 31,",
    "0, 29, expires at",
    "0, -1, cannot come back",
    "69, 80,",
    "71, 80, in a blackout",
    "71, 90,"
  })
  void theWarningComesThirtyDaysBeforeTheLastChance(long today, long left, String says) {
    Instant end = Instant.now().plus(Duration.ofDays(left));

    Optional<String> warning =
        CertificateExpiry.warning(end, "tharsis", federation, new Routes(contacts), today * DAY);

    assertThat(warning.stream())
        .hasSize(says == null ? 0 : 1)
        .allMatch(each -> each.contains(says));
  }
}
