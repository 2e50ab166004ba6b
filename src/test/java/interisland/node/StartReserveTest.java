package interisland.node;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.base.store.Keyspace;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.Member;
import interisland.cluster.member.ChainMachine;
import interisland.cluster.member.Founding;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartReserveTest {
  @TempDir Path folder;

  @Test
  void theReserveCoversTheHistorySinceTheCheckpointAndIsThenGivenBack() {
    try (RocksDisk disk = new RocksDisk(folder)) {
      Founding.found(disk, List.of(new Member("a", "a:1")), ChainMachine.first(""));
      byte[] value = new byte[1 << 20];
      new SplittableRandom(1).nextBytes(value);
      DataFolder data = new DataFolder(disk);
      try (Store store = disk.openCopy(data.newestCheckpoint().store(), data.newScratch("state"))) {
        for (int row = 0; row < 80; row++) {
          store.put(new byte[] {1, (byte) Keyspace.FILED, (byte) row}, value);
        }
        new StartReserve(disk).poll();
        assertThat(folder.resolve("reserve").toFile().length()).isGreaterThan(80 << 20);

        store.saveTo(
            Folders.create(folder.resolve("checkpoints/" + "1".repeat(19))).resolve("store"));
        new StartReserve(disk).poll();
        assertThat(folder.resolve("reserve").toFile().length()).isBetween(3L << 20, 5L << 20);
      }
    }
  }
}
