package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.node.config.ConfigWatch;
import interisland.node.config.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MendedConfigTest {
  @Test
  void aFileThatOnlyTheBadConfigNamesIsReadOnceItIsMended(@TempDir Path folder) throws IOException {
    assertThat(
            Commands.commandLine("init")
                .setOut(new PrintWriter(Writer.nullWriter()))
                .execute(
                    "init",
                    "earth",
                    "--dir",
                    folder.toString(),
                    "--number",
                    "1",
                    "--host",
                    "127.0.0.1"))
        .isZero();
    Path config = folder.resolve("earth-1.toml");
    Alarms alarms = new Alarms();
    List<NodeConfig> taken = new ArrayList<>();
    ConfigWatch watch = new ConfigWatch(NodeConfig.read(config), alarms, taken::add);
    watch.poll();
    Path renewed = Files.copy(folder.resolve("secrets.toml"), folder.resolve("renewed.toml"));
    Files.setPosixFilePermissions(renewed, PosixFilePermissions.fromString("rw-r--r--"));
    Files.writeString(config, Files.readString(config).replace("secrets.toml", "renewed.toml"));
    watch.poll();
    assertThat(alarms.active()).singleElement().asString().contains("chmod 600");

    Files.setPosixFilePermissions(renewed, PosixFilePermissions.fromString("rw-------"));
    for (int i = 0; i < 3; i++) {
      watch.poll();
    }

    assertThat(alarms.active()).isEmpty();
    assertThat(taken.getLast().sources()).contains(renewed);
    watch.poll();
    taken.clear();
    for (int i = 0; i < 10; i++) {
      watch.poll();
    }
    assertThat(taken).as("a sound config is read only when it changes").isEmpty();
  }
}
