package interisland.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.base.store.Disk;
import interisland.base.store.DiskRoom;
import interisland.base.store.Keyspace;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.base.time.Scheduler;
import java.io.File;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RelayDiskTest {
  @TempDir Path folder;

  @Test
  void theRoomOfPacketsThatHaveLeftComesBackWithNoMoreWrites() {
    try (Store store = new RocksDisk(folder).open(folder.resolve("store"))) {
      long size = DiskRoom.LEAST_AMPLE_BYTES + bytes(folder.toFile()) + (4 << 20);
      Random random = new Random(1);
      for (int i = 0; i < 8000; i++) {
        byte[] packet = new byte[1300];
        random.nextBytes(packet);
        store.put(key(i), packet);
      }
      store.deleteRange(key(0), key(8000));
      store.sync();

      Scheduler scheduler = new Scheduler();
      var loop = scheduler.newHost();
      Alarms alarms = new Alarms();
      RelayDisk measured = new RelayDisk("relay", ofSize(size), store, loop, loop, alarms);
      assertThat(measured.room()).isEqualTo(DiskRoom.SHORT);
      assertThat(alarms.active()).hasSize(1);

      assertThat(scheduler.runUntil(() -> measured.room() == DiskRoom.AMPLE, 60_000)).isTrue();
      assertThat(alarms.active()).isEmpty();
    }
  }

  /** Only its free space is asked for. */
  private Disk ofSize(long size) {
    return (Disk)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, _, _) -> size - bytes(folder.toFile()));
  }

  private static long bytes(File file) {
    File[] inside = file.listFiles();
    return inside == null ? file.length() : Stream.of(inside).mapToLong(RelayDiskTest::bytes).sum();
  }

  private static byte[] key(long number) {
    return Keyspace.POST.key(0).u64(number).toBytes();
  }
}
