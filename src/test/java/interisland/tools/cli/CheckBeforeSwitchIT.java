package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.Release;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckBeforeSwitchIT {
  @ParameterizedTest
  @CsvSource({"LAST, last-0.4, 1", "LAST_OF_5, last-0.5, 0"})
  void aKeyPassesOnlyIfTheProgramThatRunsTheDataKnowsIt(
      Release release, String program, int status, @TempDir Path site) throws IOException {
    var _ = release.require();
    Path config = site.resolve("earth-1.toml");
    Shell.interisland(program, "init", "earth", "--dir", site, "--number=1", "--host=127.0.0.1")
        .ok();
    Shell.interisland(program, "form", config).ok();
    Shell.interisland("check", config).ok();

    Files.writeString(config, "wait_for_reply_s = 1\n" + Files.readString(config));
    Shell.Result checked = Shell.interisland("check", config);

    assertThat(checked.status()).isEqualTo(status);
    assertThat(checked.out()).contains(status == 0 ? ": ok: " : "wait_for_reply_s");
  }
}
