package interisland.node.gateway;

import static interisland.node.gateway.FormatFixture.status;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.client.ApiClient;
import interisland.tools.lab.RunningLab;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Today's package carries on from the folders of an earlier build's gateways and relay. */
class StoredLabIT {
  @ParameterizedTest
  @MethodSource("interisland.node.gateway.Samples#labs")
  void zonesTicketsAndPacketsInCustodyCarryOn(Path sample, @TempDir Path folder) throws Exception {
    try (StoredLab stored = StoredLab.of(sample, "stored", folder)) {
      RunningLab lab = stored.lab();
      ApiClient earth = stored.client("earth");
      boolean cutOff = sample.endsWith("formats-0.5.0.zip");

      lab.restart("tharsis-1");
      StoredLab.awaitUnaskedSwitch(sample, lab, "tharsis");
      stored.checkPromises();
      lab.lab().kill("tharsis-1");

      // Only the relay can bring this.
      lab.restart("earth-1");
      StoredLab.awaitUnaskedSwitch(sample, lab, "earth");
      assertThat(status(earth, "log.tharsis.")).isEqualTo("nxdomain");
      lab.command("lab", "start", "orbiter").ok();
      if (cutOff) {
        // What an island sent at 0.5 is not read. It comes again once that island is heard
        // upgraded.
        eventually(
            () ->
                assertThat(earth.get("/v1/status").body().path("alarms").toString())
                    .contains("link-version"));
      } else {
        eventually(() -> assertThat(status(earth, "log.tharsis.")).isEqualTo("ok"));
      }

      lab.restart("tharsis-1");
      eventually(() -> assertThat(status(earth, "log.tharsis.")).isEqualTo("ok"));
      stored.awaitAnswers();
      assertThat(stored.client("tharsis").get("/v1/status").body().path("requests_sent").asInt())
          .as("each name is asked for once, and once more if the streams start again")
          .isBetween(3, cutOff ? 6 : 3);
    }
  }
}
