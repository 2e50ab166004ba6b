package interisland.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.base.store.Keyspace;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.Member;
import interisland.cluster.member.ChainMachine;
import interisland.cluster.member.Founding;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartReserveTest {
  @TempDir Path folder;

  /** A pipe with no reader holds whoever opens it, as a hung disk does. */
  @Test
  void aHungDiskDoesNotHoldThePollingThread() throws IOException {
    try (RocksDisk disk = new RocksDisk(folder)) {
      Founding.found(disk, List.of(new Member("a", "a:1")), ChainMachine.first(""));
      Path pipe = folder.resolve("reserve");
      Shell.run("mkfifo", pipe).ok();

      assertTimeoutPreemptively(Duration.ofMinutes(1), () -> new StartReserve(disk).poll(false));

      assertThat(Files.readAllBytes(pipe)).as("the reserve was being opened").isEmpty();
    }
  }

  @Test
  void aStartOnAFullDiskKeepsWhatItLeftOverForTheNext() {
    try (RocksDisk disk = new RocksDisk(folder)) {
      Founding.found(disk, List.of(new Member("a", "a:1")), ChainMachine.first(""));
      InvocationHandler nearlyFull =
          (_, method, arguments) ->
              method.getName().equals("freeBytes") ? 3L << 20 : method.invoke(disk, arguments);
      var reserve =
          new StartReserve(
              (Disk)
                  Proxy.newProxyInstance(
                      Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, nearlyFull));

      reserve.look(false);
      assertThat(folder.resolve("reserve")).doesNotExist();
      reserve.look(true);
      assertThat(folder.resolve("reserve").toFile().length()).isBetween(2L << 20, 5L << 19);
    }
  }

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
        new StartReserve(disk).look(false);
        assertThat(folder.resolve("reserve").toFile().length()).isGreaterThan(80 << 20);

        store.saveTo(
            Folders.create(folder.resolve("checkpoints/" + "1".repeat(19))).resolve("store"));
        new StartReserve(disk).look(false);
        assertThat(folder.resolve("reserve").toFile().length()).isBetween(3L << 20, 5L << 20);
      }
    }
  }
}
