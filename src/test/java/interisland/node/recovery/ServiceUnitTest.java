package interisland.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.junit.jupiter.api.Test;

class ServiceUnitTest {
  /** See {@link FoundingNote#running}. */
  @Test
  void theServiceMayWriteBesideItsConfig() throws IOException {
    Properties unit = new Properties();
    try (var text = Files.newBufferedReader(Path.of("packaging/interisland.service"))) {
      unit.load(text);
    }
    String command = unit.getProperty("ExecStart");
    Path config = Path.of(command.substring(command.lastIndexOf(' ') + 1));
    assertThat(unit.getProperty("ReadWritePaths", "").split(" "))
        .contains(config.getParent().toString());
  }
}
