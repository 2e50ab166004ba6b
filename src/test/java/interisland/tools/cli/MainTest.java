package interisland.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MainTest {
  private static Process run(String output, List<String> words) throws IOException {
    ProcessBuilder java =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName());
    java.command().addAll(words);
    java.environment().put("LC_ALL", "C");
    return java.redirectOutput(new File(output)).start();
  }

  @Test
  void aCommandWhoseOutputIsNotWrittenFailsWithTheCause(@TempDir Path folder) throws Exception {
    Path zone = folder.resolve("farm.zone");
    Files.writeString(zone, "$ORIGIN farm.\n$TTL 1h\n@ SOA ns root 7 1 1 1 1\n@ NS ns.earth.\n");
    for (List<String> words : List.of(List.of("check", zone.toString()), List.of("--version"))) {
      Process full = run("/dev/full", words);
      assertThat(new String(full.getErrorStream().readAllBytes(), UTF_8))
          .contains("cannot write the output: No space left on device");
      assertThat(full.waitFor()).isEqualTo(Main.FAILED);
      assertThat(run(folder + "/out", words).waitFor()).isZero();
      assertThat(folder.resolve("out")).isNotEmptyFile();
    }
  }
}
