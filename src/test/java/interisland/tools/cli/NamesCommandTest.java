package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Json;
import org.junit.jupiter.api.Test;

class NamesCommandTest {
  @Test
  void aDropPromisesAnswersOnlyFromPartialReplicas() {
    assertThat(new NamesCommand.Drop().describe(Json.MAPPER.readTree("{\"dropped\": 2}")))
        .startsWith("Names dropped: 2.")
        .contains("partial replica")
        .doesNotContain("Each is served");
  }
}
