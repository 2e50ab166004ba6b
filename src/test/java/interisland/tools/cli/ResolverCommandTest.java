package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResolverCommandTest {
  @Test
  void everyListOfResolversSaysWhichShareNamesAndWhichAreTrusted() {
    String reply =
        """
        {"due": true, "resolvers": [
          {"zone": "a.", "address": "192.0.2.1:53", "share": true, "trust_ad": false},
          {"zone": "b.", "address": "192.0.2.2:53", "share": false, "trust_ad": true},
          {"zone": "c.", "address": "192.0.2.3:53", "share": false, "trust_ad": false}]}""";

    for (Order order : List.of(new ResumeCommand(), new ResolverCommand.Show())) {
      assertThat(order.describe(Json.MAPPER.readTree(reply)))
          .contains("192.0.2.1:53 (names are shared)", "192.0.2.2:53 (AD is trusted)")
          .containsOnlyOnce("shared")
          .containsOnlyOnce("trusted");
    }
  }
}
