package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.partial.ask.Misses;
import interisland.zone.Claim;
import interisland.zone.ZoneTables;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

class MissesTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDsSetIsAskedOfTheParentOnlyOnceTheChildIsNotAwaited(boolean listed) {
    Name mars = Name.of("mars.");
    ZoneTables tables = new ZoneTables();
    tables.setClaims(
        List.of(new Claim(Name.ROOT, "earth", false), new Claim(mars, "mars", listed)));
    assertThat(Misses.anchor(tables.snapshot(), mars, Type.DS))
        .isEqualTo(listed ? Name.ROOT : mars);
  }
}
