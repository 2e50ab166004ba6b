package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyedOrderTest {
  private static KeyedOrder order(String command, String option, String value) {
    return (KeyedOrder)
        Commands.commandLine(command)
            .parseArgs(command, "add", "shop.earth.", "127.0.0.1", option, value)
            .asCommandLineList()
            .getLast()
            .getCommand();
  }

  @Test
  void anEmptyKeyIsNotTakenForNoKey(@TempDir Path folder) throws IOException {
    for (String command : List.of("primary", "secondary")) {
      for (String text : List.of("", " \n", "\ufeff\r\n")) {
        String file = Files.writeString(folder.resolve("key"), text).toString();
        assertThatThrownBy(order(command, "--key-file", file)::keyText)
            .hasMessage(file + ": holds no key");
      }
      assertThatThrownBy(order(command, "--key", "")::keyText).hasMessageContaining("--key");
    }
  }
}
