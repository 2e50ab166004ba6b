package interisland.base.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksDiskTest {
  private static final byte[] END = {-1, -1, -1};

  @TempDir Path folder;
  private RocksDisk disk;

  @BeforeEach
  void open() {
    disk = new RocksDisk(folder);
  }

  @AfterEach
  void close() {
    disk.close();
  }

  @Test
  void tablesThatLostTheirIndexAndMarkAreNotTakenForANewStore() {
    Path log = folder.resolve("store");
    try (Store store = disk.open(log)) {
      store.put(new byte[] {1}, new byte[] {2});
      store.sync();
    }
    disk.open(log).close();
    Folders.list(log).stream()
        .filter(file -> !Disk.isTable(file.toString()))
        .forEach(Folders::delete);
    List<Path> tables = Folders.list(log);
    assertThat(tables).isNotEmpty();

    assertThatThrownBy(() -> disk.open(log).close())
        .isInstanceOf(UncheckedIOException.class)
        .isNotInstanceOf(UnwritableException.class);
    assertThat(Folders.list(log)).isEqualTo(tables);
  }

  @Test
  void behavesAsTheStoreInMemoryDoesAndKeepsWhatWasSynced() {
    MemoryStore model = new MemoryStore();
    try (Store store = disk.open(folder.resolve("store"))) {
      change(1, 5000, 20, store, model);
      store.sync();
    }
    try (Store store = disk.open(folder.resolve("store"))) {
      assertThat(contents(store)).isEqualTo(contents(model));
      for (int key = 0; key < 1 << 12; key++) {
        byte[] bytes = new ByteWriter().u16(key).toBytes();
        assertThat(store.get(bytes)).isEqualTo(model.get(bytes));
      }
    }
  }

  /** Small values lie in the tables, and large ones in files beside them. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 60_000})
  void deletedRowsGiveBackTheirSpaceWithNoMoreWrites(int valueBytes) {
    Path working = folder.resolve("working");
    RandomGenerator random = new SplittableRandom(1);
    try (Store store = disk.openCopy(null, working)) {
      for (int row = 0; row < 30_000_000 / valueBytes; row++) {
        byte[] value = new byte[valueBytes];
        random.nextBytes(value);
        store.put(Keyspace.LEDGER.key(1).u32(row).toBytes(), value);
      }
      store.put(Keyspace.TICKET.key(1).toBytes(), new byte[1]);
      assertThat(store.reclaim()).isTrue();
      assertThat(store.reclaim()).isFalse();
      assertThat(tableBytes(working)).isGreaterThan(25_000_000);
      store.deletePrefix(Keyspace.LEDGER.key(1).toBytes());
      assertThat(store.reclaim()).isTrue();
      assertThat(store.get(Keyspace.TICKET.key(1).toBytes())).hasSize(1);
    }
    assertThat(tableBytes(working)).isLessThan(100_000);
  }

  private static long tableBytes(Path store) {
    return Folders.list(store).stream()
        .filter(file -> Disk.isTable(file.toString()))
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  @Test
  void everyReadSeesTheLastWriteWhetherItIsPendingRecentOrOld() {
    RandomGenerator random = new SplittableRandom(1);
    MemoryStore model = new MemoryStore();
    try (Store store = disk.openCopy(null, folder.resolve("working"))) {
      for (int step = 0; step < 30_000; step++) {
        byte[] key = awkwardKey(random);
        int choice = random.nextInt(1000);
        byte[] value = new byte[choice == 0 ? 300_000 : choice < 20 ? 3000 : random.nextInt(4)];
        random.nextBytes(value);
        for (Store each : List.of(store, model)) {
          if (choice < 600) {
            each.put(key, value);
          } else if (choice < 960) {
            each.delete(key);
          } else if (choice < 962) {
            each.deleteRange(key, END);
          } else if (step % 10_000 < 5000) {
            each.scan(key, END, (_, _) -> false);
          }
        }
        assertThat(store.get(key)).isEqualTo(model.get(key));
        byte[] other = awkwardKey(random);
        assertThat(store.probe(other)).isEqualTo(model.get(other));
      }
      assertThat(contents(store)).isEqualTo(contents(model));
    }
  }

  /** Of two tables. Many differ only in their length, or only after their 16th byte. */
  private static byte[] awkwardKey(RandomGenerator random) {
    byte[] key = new byte[random.nextInt(2, 21)];
    key[1] = (byte) random.nextInt(2);
    if (key.length > 2) {
      key[random.nextInt(2, key.length)] = (byte) (random.nextInt(3) * 127);
    }
    return key;
  }

  @Test
  void aSaveHoldsTheMomentItBeganWhateverIsWrittenWhileItRuns() {
    MemoryStore model = new MemoryStore();
    Path saved = null;
    for (int round = 0; round < 3; round++) {
      try (Store store = disk.openCopy(saved, folder.resolve("working"))) {
        assertThat(contents(store)).isEqualTo(contents(model));
        change(round, 3000, 8000, store, model);
        saved = folder.resolve("saved-" + round);
        Store.Save save = store.beginSave(saved);
        change(-round, 3000, 8000, store, new MemoryStore());
        save.write();
        save.readBack();
        Folders.list(saved).forEach(disk::checkTable);
      }
    }
    assertThat(Folders.list(saved))
        .map(Path::toString)
        .anyMatch(file -> file.endsWith(".sst"))
        .anyMatch(file -> file.endsWith(".blob"));
  }

  @Test
  void everyByteOfAFileOfLargeValuesIsChecked() throws IOException {
    Path saved = folder.resolve("saved");
    try (Store store = disk.openCopy(null, folder.resolve("working"))) {
      store.put(new byte[] {1}, new byte[5000]);
      store.put(new byte[] {1, 2}, new byte[6000]);
      assertThat(store.reclaim()).isTrue();
      store.saveTo(saved);
    }
    Path blob = fileOf(saved, ".blob");
    disk.checkTable(blob);
    byte[] sound = Files.readAllBytes(blob);
    for (int at = 0; at < sound.length; at++) {
      byte[] changed = sound.clone();
      changed[at] ^= (byte) 0x80;
      for (byte[] bytes : List.of(changed, Arrays.copyOf(sound, at))) {
        Files.write(blob, bytes);
        assertThatThrownBy(() -> disk.checkTable(blob)).isInstanceOf(DamagedException.class);
      }
    }
  }

  /** RocksDB passes over zeros in silence, and here the next block begins with a whole record. */
  @Test
  void aCopyWithAHoleInItsWritesIsNotReadBack() throws IOException {
    Path working = folder.resolve("working");
    try (Store store = disk.openCopy(null, working)) {
      for (int row = 0; row < 100; row++) {
        // With its headers, and the file's own, each write takes a 32nd of a block.
        byte[] value = new byte[row == 0 ? 985 - 11 : 985];
        new Random(row).nextBytes(value);
        store.put(new byte[] {1, (byte) row}, value);
        store.sync();
      }
      assertThat(fileOf(working, ".log")).hasSize(100 << 10);
      disk.overwrite(fileOf(working, ".log"), 40 << 10, new byte[512]);
      assertThatThrownBy(() -> store.saveTo(folder.resolve("saved")))
          .isInstanceOf(DamagedException.class);
    }
  }

  @Test
  void rowsThatAreMuchAlikeTakeLittleRoomInACopy() {
    Path saved = folder.resolve("saved");
    byte[] value =
        "the streams of one site, which differ little from the next one's".getBytes(UTF_8);
    try (Store store = disk.openCopy(null, folder.resolve("working"))) {
      for (int row = 0; row < 10_000; row++) {
        store.put(new byte[] {1, (byte) (row >> 8), (byte) row}, value);
      }
      store.saveTo(saved);
    }
    assertThat(fileOf(saved, ".log").toFile().length()).isLessThan(10_000L * value.length / 10);
    try (Store copy = disk.openCopy(saved, folder.resolve("again"))) {
      assertThat(copy.get(new byte[] {1, 39, 15})).isEqualTo(value);
    }
  }

  private static Path fileOf(Path store, String ending) {
    return Folders.list(store).stream()
        .filter(file -> file.toString().endsWith(ending))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aClosedStoreRefusesReaders() {
    Store store = disk.openCopy(null, folder.resolve("working"));
    store.close();
    assertThatThrownBy(() -> store.get(END)).isInstanceOf(UncheckedIOException.class);
    assertThat(folder.resolve("native")).doesNotExist();
  }

  @Test
  void aFolderServesOneNodeAtATime() {
    assertThatThrownBy(() -> new RocksDisk(folder)).hasMessageContaining("in use");
  }

  private static void change(long seed, int count, int valueBytes, Store store, Store model) {
    RandomGenerator random = new SplittableRandom(seed);
    for (int i = 0; i < count; i++) {
      byte[] key = new ByteWriter().u16(random.nextInt(1 << 16) & 0xfe1f).toBytes();
      byte[] value = new byte[random.nextInt(valueBytes)];
      random.nextBytes(value);
      int kind = random.nextInt(100);

      for (Store each : List.of(store, model)) {
        if (kind == 0) {
          each.deletePrefix(Arrays.copyOf(key, 1));
        } else if (kind < 10) {
          each.delete(key);
        } else {
          each.put(key, value);
        }
      }
    }
  }

  private static List<String> contents(Store store) {
    List<String> all = new ArrayList<>();
    store.scan(
        new byte[0],
        END,
        (key, value) -> all.add(HexFormat.of().formatHex(key) + " " + Arrays.hashCode(value)));
    return all;
  }
}
