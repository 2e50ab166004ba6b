package interisland.cluster.folder;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.base.store.RocksDisk;
import interisland.cluster.log.Stamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedStampTest {
  @Test
  void aHardLinkKeepsNoHallmarkOfContentsThatWereReplaced(@TempDir Path folder) throws IOException {
    try (RocksDisk disk = new RocksDisk(folder.resolve("data"))) {
      Path stamps = Stamp.folder(disk);
      var _ = Stamp.create(disk, 1);
      Path copy = Files.createLink(folder.resolve("copy"), Folders.list(stamps).getFirst());
      Path draft = Folders.create(disk.root().resolve("draft"));
      Stamp next = Stamp.create(disk, Stamp.folder(draft), 2);

      new Replacement(disk, List.of(), List.of(stamps), List.of()).commit(draft);

      assertThat(disk.isHallmarked(copy)).isFalse();
      assertThat(next.isIntact(disk)).isTrue();
    }
  }
}
