package interisland.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsFileTest {
  @Test
  void noFlippedBitGivesASettingThatLacksAField(@TempDir Path folder) throws IOException {
    Set<Setting> settings = Set.of(Setting.ticketLimit(2), Setting.ticketLimit(3));
    SettingsFile.save(folder, settings);
    assertThat(SettingsFile.read(folder)).isEqualTo(settings);
    Path file = folder.resolve("settings.json");
    byte[] sound = Files.readAllBytes(file);
    for (int bit = 0; bit < Byte.SIZE * sound.length; bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(file, damaged);
      Set<Setting> read = SettingsFile.read(folder);
      if (read != null) {
        assertThat(read).allSatisfy(setting -> assertThat(setting).hasNoNullFieldsOrProperties());
      }
    }
  }
}
