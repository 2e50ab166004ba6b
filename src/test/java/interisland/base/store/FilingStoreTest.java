package interisland.base.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteWriter;
import interisland.cluster.log.Effects;
import interisland.cluster.log.Mark;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FilingStoreTest {
  private final Random random = new Random(1);
  private final Store model = new MemoryStore();
  @TempDir private Path root;
  private RocksDisk disk;
  private Path working;
  private Store store;
  private int folders;

  @BeforeEach
  void open() {
    disk = new RocksDisk(root);
    working = newFolder();
    store = disk.openCopy(null, working);
  }

  @AfterEach
  void close() {
    store.close();
    disk.close();
  }

  @Test
  void aLargeValueIsCompressedAndComesBackWholeFromTheStoreAndFromEffects() throws IOException {
    byte[] half = value(100_000);
    byte[] value = new ByteWriter().raw(half).raw(half).finish();
    store.put(filed(1), value);
    FiledValue place = requireNonNull(store.placeOf(filed(1)));
    assertThat(place.length()).isLessThan(110_000);
    assertThat(store.get(filed(1))).isEqualTo(value);
    check(valueFiles(save()).getFirst());

    Effects made =
        Effects.of(1, 0, new Mark(1, 1, List.of()), List.of(place), new ByteWriter(), new byte[0]);
    assertThat(made.ownWeight()).isGreaterThan(value.length / 2);
    byte[] message = Arrays.copyOf(made.bytes(), made.size());
    place.copy(working, message, made.length());
    assertThat(Effects.parse(1, message).getFirst().copyValues().getFirst()).isEqualTo(value);
  }

  @Test
  void filedRowsActAsAnyOthersThroughSavesAndSweeps() {
    for (int round = 0; round < 40; round++) {
      change(30);
      Path saved = newFolder();
      Store.Save save = store.beginSave(saved);
      List<ByteBuffer> atSave = contents(model);
      change(10);
      if (round % 3 == 0) {
        store.reclaim();
      }
      save.write();
      save.readBack();
      assertThat(contents(store)).isEqualTo(contents(model));
      try (Store copy = disk.openCopy(saved, newFolder())) {
        copy.put(filed(999), value(100));
        copy.delete(filed(999));
        assertThat(contents(copy)).isEqualTo(atSave);
      }
    }
  }

  @Test
  void sweepsAndReadsOnOtherThreadsLoseNoWrite() {
    AtomicBoolean done = new AtomicBoolean();
    List<Runnable> jobs = List.of(store::reclaim, () -> contents(store));
    var others =
        jobs.stream()
            .map(
                job ->
                    CompletableFuture.runAsync(
                        () -> {
                          while (!done.get()) {
                            job.run();
                          }
                        },
                        Thread.ofPlatform()::start))
            .toList();
    try {
      for (int round = 0; round < 300; round++) {
        change(20);
        assertThat(contents(store)).isEqualTo(contents(model));
      }
    } finally {
      done.set(true);
      others.forEach(CompletableFuture::join);
    }
  }

  @Test
  void aSnapshotKeepsTheFilesOfValuesThatWereDeleted() {
    byte[] value = value(5000);
    store.put(filed(1), value);
    try (Store.Snapshot snapshot = store.snapshot()) {
      store.delete(filed(1));
      store.reclaim();
      List<byte[]> seen = new ArrayList<>();
      snapshot.scan(filed(0), filed(2), (_, each) -> seen.add(each));
      assertThat(seen).containsExactly(value);
    }
    store.reclaim();
    assertThat(valueFiles(working)).isEmpty();
  }

  @Test
  void lastingValuesPinNoBriefOnes() {
    for (int number = 0; number < 100; number++) {
      store.put(filed(number), value(20_000));
      store.put(key(Keyspace.FILED_BRIEFLY, number), value(20_000));
    }
    store.deletePrefix(Keyspace.LEDGER.key(Keyspace.FILED_BRIEFLY).toBytes());
    save();
    assertThat(valueFiles(working)).singleElement().matches(file -> size(file) < 2_010_000);
  }

  @Test
  void aFileThatWasReadIsClosedWhenItIsDeletedAndWithTheStore() throws IOException {
    for (byte[] key : List.of(filed(0), key(Keyspace.FILED_BRIEFLY, 0))) {
      store.put(key, value(100));
      assertThat(store.get(key)).hasSize(100);
    }
    store.delete(filed(0));
    save();
    assertThat(openValueFiles()).isEqualTo(1);
    store.close();
    assertThat(openValueFiles()).isZero();
  }

  private int openValueFiles() throws IOException {
    int open = 0;
    for (Path descriptor : Folders.list(Path.of("/proc/self/fd"))) {
      try {
        String file = Files.readSymbolicLink(descriptor).toString();
        open += file.startsWith(working.toRealPath() + "/values-") ? 1 : 0;
      } catch (NoSuchFileException _) {
        // It has been closed since the listing.
      }
    }
    return open;
  }

  @Test
  void aFewLiveValuesPinNoLargeFile() {
    for (int number = 0; number < 400; number++) {
      store.put(filed(number), value(ValueFiles.FILE_BYTES / 150));
    }
    assertThat(valueFiles(working)).hasSize(3);
    store.deleteRange(filed(1), filed(399));
    assertThat(valueFiles(save())).hasSize(2);
    assertThat(valueFiles(save())).singleElement().matches(file -> size(file) < 300_000);
    assertThat(valueFiles(working)).hasSize(1);
  }

  @Test
  void aSaveAfterDeletionsAloneWritesLittle() {
    for (int number = 0; number < 600; number++) {
      store.put(filed(number % 4 * 1000 + number), value(ValueFiles.FILE_BYTES / 150));
    }
    List<Path> old = valueFiles(save()).stream().map(Path::getFileName).toList();
    store.deleteRange(filed(1000), filed(4000));
    var _ = save();
    assertThat(valueFiles(working))
        .filteredOn(file -> !old.contains(file.getFileName()))
        .singleElement()
        .matches(file -> size(file) < ValueFiles.FILE_BYTES * 0.51);
    store.reclaim();
    assertThat(valueFiles(working)).noneMatch(file -> old.contains(file.getFileName()));
  }

  @Test
  void manySavesLeaveFewFiles() {
    for (int number = 0; number < 30; number++) {
      store.put(filed(number), value(2000));
      assertThat(valueFiles(save())).hasSizeLessThanOrEqualTo(8);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5, 8, 1007, 1009, 2015})
  void aChangedByteFailsTheCheckOfItsFile(int offset) throws IOException {
    store.put(filed(1), value(1000));
    store.put(filed(2), value(1000));
    Path file = valueFiles(save()).getFirst();
    check(file);
    flip(file, offset);
    assertThatThrownBy(() -> check(file)).isInstanceOf(DamagedException.class);
  }

  @Test
  void aDamagedValueIsReportedAndSparesTheOthers() throws IOException {
    List<DamagedException> heard = new ArrayList<>();
    store.onDamage(heard::add);
    byte[] second = value(1000);
    store.put(filed(1), value(1000));
    store.put(filed(2), second);
    flip(valueFiles(working).getFirst(), 500);
    assertThatThrownBy(() -> store.get(filed(1))).isInstanceOf(DamagedException.class);
    assertThat(heard).hasSize(1);
    assertThat(store.get(filed(2))).isEqualTo(second);
  }

  @Test
  void aFileThatIsCutBetweenValuesOrLostFailsTheSave() throws IOException {
    store.put(filed(1), value(1000));
    store.put(filed(2), value(1000));
    Path file = valueFiles(working).getFirst();
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 1008));
    assertThatThrownBy(this::save).isInstanceOf(DamagedException.class);
    Files.delete(file);
    assertThatThrownBy(this::save).isInstanceOf(DamagedException.class);
  }

  private void change(int times) {
    for (int time = 0; time < times; time++) {
      int number = random.nextInt(30);
      byte[] key = random.nextBoolean() ? filed(number) : key(1, number);
      byte[] value = value(random.nextInt(4) * random.nextInt(3000));
      int kind = random.nextInt(20);
      for (Store each : List.of(model, store)) {
        switch (kind) {
          case 0 -> each.deleteRange(key, filed(number + 3));
          case 1, 2, 3 -> each.delete(key);
          default -> each.put(key, value);
        }
      }
      assertThat(store.probe(key)).isEqualTo(model.get(key));
    }
  }

  private static List<ByteBuffer> contents(Store of) {
    List<ByteBuffer> all = new ArrayList<>();
    of.scan(
        new byte[0],
        new byte[] {-1},
        (key, value) -> all.add(ByteBuffer.wrap(key)) && all.add(ByteBuffer.wrap(value)));
    return all;
  }

  private void check(Path file) throws IOException {
    try (InputStream bytes = Files.newInputStream(file)) {
      disk.checkStoreFile(file, bytes);
    }
  }

  private static void flip(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }

  private Path save() {
    Path saved = newFolder();
    store.saveTo(saved);
    return saved;
  }

  private Path newFolder() {
    return root.resolve("store-" + folders++);
  }

  private static List<Path> valueFiles(Path folder) {
    return Folders.list(folder).stream().filter(ValueFiles::isOne).toList();
  }

  private static long size(Path file) {
    return file.toFile().length();
  }

  private byte[] value(int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return value;
  }

  private static byte[] filed(int number) {
    return key(Keyspace.FILED, number);
  }

  private static byte[] key(int table, int number) {
    return Keyspace.LEDGER.key(table).u32(number).toBytes();
  }
}
