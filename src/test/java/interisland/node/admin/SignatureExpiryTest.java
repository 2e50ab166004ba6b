package interisland.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms.Alarm;
import interisland.dns.Name;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import interisland.zone.FirstExpiries;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SignatureExpiryTest {
  private static final long DAY = 86_400_000;
  private static final long LIGHT = 1_200_000;

  /** The link is up until day 100, but for a blackout from day 20 to day 34. */
  private final Routes routes =
      new Routes(
          new Contact("earth", "tharsis", 0, 100 * DAY, 0, 1_000_000, LIGHT, LIGHT)
              .without(20 * DAY, 34 * DAY));

  @ParameterizedTest(name = "on day {0}, expiring on day {1}")
  @CsvSource({
    "1, 30,",
    "16.9, 30,",
    "17.1, 30, 'tharsis is out of reach, which lasts until 1970-02-04T00:20:00Z'",
    "25, 30, tharsis is out of reach",
    "19, 35,",
    "18, 19.5,",
    "40, 40.5,",
    "41, 40.5, has expired",
    "99, 101,"
  })
  void theAlarmComesThreeDaysBeforeTheLastChance(double today, double expiry, String says) {
    assertThat(alarms(today, expiry, false))
        .hasSize(says == null ? 0 : 1)
        .allMatch(alarm -> alarm.subject().equals("earth.") && alarm.cause().contains(says));
  }

  @Test
  void aHiddenZoneCrossesNoLinkButCanStillExpire() {
    assertThat(alarms(19, 30, true)).isEmpty();
    assertThat(alarms(31, 30, true)).hasSize(1);
  }

  private List<Alarm> alarms(double today, double expiry, boolean hidden) {
    FirstExpiries.Expiry first =
        new FirstExpiries.Expiry(Name.of("www.earth."), (long) (expiry * DAY));
    return SignatureExpiry.alarms(
        List.of(new SignatureExpiry.Signed(Name.of("earth."), first)),
        _ -> hidden,
        "earth",
        List.of("tharsis"),
        routes,
        (long) (today * DAY));
  }
}
