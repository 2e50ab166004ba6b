package interisland.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.base.store.Folders;
import interisland.base.store.RocksDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StampTest {
  @Test
  @KnownBug("KC25")
  void aStampOutlastsAChown(@TempDir Path folder) throws IOException {
    try (RocksDisk disk = new RocksDisk(folder)) {
      Stamp stamp = Stamp.create(disk, 1);
      Path file = Folders.list(Stamp.folder(disk)).getFirst();
      Object created = Files.getAttribute(file, "unix:ctime");
      while (Files.getAttribute(file, "unix:ctime").equals(created)) {
        Files.setOwner(file, Files.getOwner(file));
      }
      assertThat(stamp.isIntact(disk)).as("KC25").isTrue();
    }
  }
}
