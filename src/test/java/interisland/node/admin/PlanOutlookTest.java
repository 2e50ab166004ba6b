package interisland.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PlanOutlookTest {
  private static final long DAY = 86_400_000;

  /** A megabyte takes 8 s on the first hop, and 100 s on the second, which is open 60 s a day. */
  private static final Routes ROUTES =
      new Routes(
          List.of(
              new Contact("earth", "orbiter", 0, DAY, DAY, 1_000_000, 600_000, 600_000),
              new Contact("orbiter", "mars", 3_600_000, 3_660_000, DAY, 80_000, 0, 0)));

  @Test
  void aBacklogWaitsForTheNarrowestHop() {
    PlanOutlook outlook =
        PlanOutlook.of(ROUTES, "earth", 0, 2 * DAY, 3, new TreeMap<>(Map.of("mars", 1_000_000L)));
    assertThat(outlook.destinations())
        .containsExactly(
            new PlanOutlook.Destination(
                "mars",
                List.of("orbiter"),
                "1970-01-01T00:00:00Z",
                "1970-01-01T01:00:00Z",
                null,
                1_000_000,
                "1970-01-02T01:00:40Z"));
    assertThat(outlook.contacts())
        .extracting(PlanOutlook.Opening::open)
        .containsExactly(true, false, false);
  }
}
