package interisland.base.store;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a power cut can leave of a durable store's files opens, and damage does not. */
class PowerCutTest {
  private static final int SYNCED = 20;
  private static final int VALUE_BYTES = 3000;

  @TempDir Path root;
  private RocksDisk disk;
  private Path live;
  private Path cut;
  private int written;

  @BeforeEach
  void open() {
    disk = new RocksDisk(root);
    live = root.resolve("live");
    cut = root.resolve("cut");
  }

  @AfterEach
  void close() {
    disk.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 100, 4096, 9000})
  void zerosInTheUnsyncedTailLoseNothingThatWasSynced(int offset) throws IOException {
    long synced = cutWithUnsyncedTail();
    overwrite(newestLog(cut), synced + offset, new byte[4096]);
    assertHoldsAPrefix();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 4000, 30_000})
  void damageToSyncedWritesIsFoundEachTime(int back) throws IOException {
    long synced = cutWithUnsyncedTail();
    overwrite(newestLog(cut), synced - back, new byte[4096]);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> disk.open(cut))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("synced writes");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGapBetweenTwoFilesEndsTheLogOrIsDamage(boolean wasSynced) throws IOException {
    try (Store store = disk.open(live)) {
      write(store, SYNCED);
      Folders.copy(live, cut);
      Path first = newestLog(live);
      while (newestLog(live).equals(first)) {
        write(store, 1);
      }
      write(store, 5);
      Files.copy(newestLog(live), cut.resolve(newestLog(live).getFileName()));
      if (wasSynced) {
        Files.write(cut.resolve("SYNCED"), Files.readAllBytes(live.resolve("SYNCED")));
      }
    }
    if (wasSynced) {
      assertThatThrownBy(() -> disk.open(cut)).isInstanceOf(UncheckedIOException.class);
    } else {
      assertHoldsAPrefix();
    }
  }

  @Test
  void manyFilesAndStartsLoseNothing() {
    for (int start = 0; start < 6; start++) {
      try (Store store = disk.open(live)) {
        assertThat(keys(store)).hasSize(written);
        write(store, start % 3 * 1000);
      }
    }
  }

  /** Gives the synced length of the write-ahead file, which has as much again after it. */
  private long cutWithUnsyncedTail() throws IOException {
    try (Store store = disk.open(live)) {
      write(store, SYNCED);
      Folders.copy(live, cut);
      long synced = Files.size(newestLog(cut));
      write(store, SYNCED);
      Files.write(newestLog(cut), Files.readAllBytes(newestLog(live)));
      return synced;
    }
  }

  private void assertHoldsAPrefix() {
    for (int start = 0; start < 2; start++) {
      try (Store store = disk.open(cut)) {
        List<Integer> keys = keys(store);
        assertThat(keys.size()).isGreaterThanOrEqualTo(SYNCED + start);
        assertThat(keys).isEqualTo(IntStream.range(0, keys.size()).boxed().toList());
        written = keys.size();
        write(store, 1);
      }
    }
  }

  private void write(Store store, int count) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) 7);
    for (int i = 0; i < count; i++) {
      store.put(new ByteWriter().u32(written++).toBytes(), value);
      if (count <= SYNCED || i % 50 == 49) {
        store.sync();
      }
    }
  }

  private static List<Integer> keys(Store store) {
    List<Integer> keys = new ArrayList<>();
    store.scan(new byte[] {0}, new byte[] {1}, (key, _) -> keys.add(ByteBuffer.wrap(key).getInt()));
    return keys;
  }

  private static Path newestLog(Path folder) {
    return Folders.list(folder).stream()
        .filter(file -> file.toString().endsWith(".log"))
        .toList()
        .getLast();
  }

  private static void overwrite(Path file, long at, byte[] bytes) throws IOException {
    try (FileChannel out = FileChannel.open(file, WRITE)) {
      out.write(ByteBuffer.wrap(bytes), at);
    }
  }
}
