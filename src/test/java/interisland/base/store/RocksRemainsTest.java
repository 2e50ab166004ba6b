package interisland.base.store;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksRemainsTest {
  private static final int ROWS = 10_000;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {10, 50, 90})
  void aDamagedBlockCostsOnlyItsOwnRowsAndGivesNoWrongOne(int percent) throws IOException {
    Path log = folder.resolve("log");
    try (RocksDisk disk = new RocksDisk(folder)) {
      try (Store store = disk.open(log)) {
        for (int row = 0; row < ROWS; row++) {
          store.put(new ByteWriter().u32(row).toBytes(), value(row));
        }
        store.sync();
      }
      disk.open(log).close();
      Path table =
          Folders.list(log).stream()
              .filter(file -> Disk.isTable(file.toString()))
              .findFirst()
              .orElseThrow();
      byte[] bytes = Files.readAllBytes(table);
      bytes[bytes.length / 100 * percent] ^= 1;
      Files.write(table, bytes);

      List<Integer> rows = new ArrayList<>();
      try (Store remains =
          disk.gatherRemains(log, new byte[] {0}, folder.resolve("remains"), _ -> {})) {
        remains.scan(
            new byte[] {0},
            new byte[] {-1},
            (key, value) -> {
              rows.add(new ByteReader(key).u32());
              assertThat(value).isEqualTo(value(rows.getLast()));
              return true;
            });
      }
      assertThat(rows).hasSizeBetween(ROWS - ROWS / 10, ROWS - 1).startsWith(0).endsWith(ROWS - 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 30, 40, 50, 60, 70, 80})
  void aFlippedBitInAWriteAheadFileCostsOnlyTheRestOfItsBlock(int percent) throws IOException {
    Path log = folder.resolve("log");
    try (RocksDisk disk = new RocksDisk(folder)) {
      try (Store store = disk.open(log)) {
        for (int row = 0; row < 100; row++) {
          store.put(new ByteWriter().u32(row).toBytes(), new byte[20_000]);
          store.sync();
        }
      }
      Path file =
          Folders.list(log).stream()
              .filter(each -> each.toString().endsWith(".log"))
              .toList()
              .getLast();
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 100 * percent] ^= 1;
      Files.write(file, bytes);

      List<Integer> rows = new ArrayList<>();
      List<Integer> afterGaps = new ArrayList<>();
      try (Store remains =
          disk.gatherRemains(
              log,
              new byte[] {0},
              folder.resolve("remains"),
              key -> afterGaps.add(new ByteReader(key).u32()))) {
        remains.scanPrefix(new byte[] {0}, (key, _) -> rows.add(new ByteReader(key).u32()));
      }
      assertThat(rows).hasSizeBetween(97, 99).startsWith(0).endsWith(99);
      assertThat(afterGaps).singleElement().matches(row -> !rows.contains(row - 1));
    }
  }

  private static byte[] value(int row) {
    byte[] value = new byte[100];
    new SplittableRandom(row).nextBytes(value);
    return value;
  }
}
