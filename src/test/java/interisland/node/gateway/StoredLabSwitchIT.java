package interisland.node.gateway;

import static interisland.node.gateway.FormatFixture.status;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An earlier build's lab is switched while its tickets are open and its relay holds packets. */
class StoredLabSwitchIT {
  @ParameterizedTest
  @MethodSource("interisland.node.gateway.Samples#labs")
  void whatWasOnItsWayIsSentAgain(Path sample, @TempDir Path folder) throws Exception {
    try (StoredLab stored = StoredLab.of(sample, "stored-switch", folder)) {
      RunningLab lab = stored.lab();
      eventually(() -> lab.lab().setLinkDown("earth", "orbiter", true));
      lab.command("lab", "start", "orbiter").ok();
      lab.restart("tharsis-1", "earth-1");
      StoredLab.awaitUnaskedSwitch(sample, lab, "tharsis");
      StoredLab.awaitUnaskedSwitch(sample, lab, "earth");

      lab.command("upgrade").ok();
      StoredLab.awaitLastSwitch(lab, "tharsis");
      StoredLab.awaitLastSwitch(lab, "earth");
      assertThat(lab.lab().folder().resolve("orbiter/data/store")).exists();
      stored.checkPromises();
      assertThat(status(stored.client("earth"), "log.tharsis.")).isEqualTo("nxdomain");

      lab.lab().setLinkDown("earth", "orbiter", false);
      eventually(() -> assertThat(status(stored.client("earth"), "log.tharsis.")).isEqualTo("ok"));
      stored.awaitAnswers();
    }
  }
}
