package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Json;
import org.junit.jupiter.api.Test;

class ResumeCommandTest {
  @Test
  void theWaitForAFirstSiteIsPrintedWithItsWayOut() {
    assertThat(new ResumeCommand().describe(Json.MAPPER.readTree("{\"awaits_first_site\": true}")))
        .contains("SERVFAIL", "resume --all --no-wait");
    assertThat(new ResumeCommand().describe(Json.MAPPER.readTree("{}")))
        .isEqualTo("Nothing waits for `resume`.");
  }

  @Test
  void aSavedOrderNamesWhomPublishingWaitsFor() {
    String reply =
        """
        {"deferred": true, "answering": ["earth."], "waiting": ["earth.", "yard."], "unheard": ["luna"]}""";

    assertThat(new ResumeCommand().describe(Json.MAPPER.readTree(reply)))
        .contains("Resumed here: earth.\nStill waiting: yard.\n", "from: luna.", "--no-wait");
  }
}
