package interisland.external.xfr;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Zone files are read only at founding, so one that changes cannot disagree with the log. */
class ReplacedZoneFileIT {
  private static final String ZONE =
      "$ORIGIN earth.\n$TTL 60\n@ SOA ns ops %d 60 60 60 60\n@ NS ns\n";

  @Test
  void anIslandKilledAfterAnUpdateComesBackWithItWhateverItsZoneFileNowSays() throws IOException {
    List.of("dig", "nsupdate").forEach(Shell::require);
    Path folder = RunningLab.folder("replaced-file");
    Path file = Files.writeString(folder.resolve("earth.zone"), ZONE.formatted(0));
    Path scenario =
        Files.writeString(
            folder.resolve("scenario.toml"),
            "[islands.earth]\nnodes = 1\nsuffixes = ['earth.']\nzones = ['earth.zone']\n");
    try (RunningLab lab = RunningLab.up(scenario, folder)) {
      lab.nsupdate("earth-1", "earth.", "update add new.earth. 60 A 10.1.1.1").ok();
      lab.command("lab", "kill", "earth-1").ok();
      Files.writeString(file, ZONE.formatted(77));
      lab.restart("earth-1");
      assertThat(lab.dig("earth-1", "+short", "new.earth.")).isEqualTo("10.1.1.1\n");
      assertThat(lab.dig("earth-1", "+short", "earth.", "SOA")).contains(" 1 60 ");
    }
  }
}
