package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import org.junit.jupiter.api.Test;

class ZoneLimitTest {
  private final ZoneTables tables = new ZoneTables();

  @Test
  void onlyAnIslandsOwnZonesCountAndOneThatIsReplacedCountsOnce() {
    ZoneLimit limit = new ZoneLimit(2);
    add("earth", "a.earth.");
    add("earth", "a.earth.");
    add("mars", "mars.");
    assertThat(tables.snapshot().count()).isEqualTo(2);
    limit.requireRoom(tables.snapshot(), "earth", Name.of("b.earth."));
    add("earth", "b.earth.");

    limit.requireRoom(tables.snapshot(), "earth", Name.of("b.earth."));
    assertThatThrownBy(() -> limit.requireRoom(tables.snapshot(), "earth", Name.of("c.earth.")))
        .hasMessageContaining("at most 2 zones");
    tables.remove(Name.of("a.earth."));
    assertThat(tables.snapshot().count()).isEqualTo(2);
    limit.requireRoom(tables.snapshot(), "earth", Name.of("c.earth."));
  }

  private void add(String island, String apex) {
    tables.installPartial(
        Name.of(apex), new ZoneInfo(island, 1000, 0), new Head(1, 0, new byte[0], new byte[0]));
  }
}
