package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.MalformedException;
import interisland.base.store.Folders;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A zone of several ranges is saved by its changes, and always loads as it was. */
class ZoneRangesTest {
  private static final Name APEX = Name.of("earth.");
  private static final int NAMES = 120_000;
  private static final int DATA_BYTES = 120;

  @TempDir private Path files;
  private ZoneTables tables = newTables();
  private Random random = new Random(1);
  private int saves;

  @BeforeEach
  void installZone() {
    ZoneEditor.Builder builder = tables.newBuilder(APEX);
    builder.add(new Rr(APEX, Type.SOA, 60, new byte[22]));
    builder.add(new Rr(APEX, Type.NS, 60, Name.of("ns.luna.").wire()));
    for (int i = 0; i < NAMES; i++) {
      builder.add(record(Name.of(i + ".earth."), DATA_BYTES));
    }
    tables.install(
        builder.finish(),
        new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN),
        new Head(1, 2, new byte[] {3}, new byte[] {4}));
  }

  @Test
  void aDrainCostsWhatChangedThoughEveryShardIsRepacked() throws IOException {
    Path previous = save(null);
    long zone = bytes(previous, null);
    assertThat(kind(previous, ZoneFileKind.RANGE)).hasSizeGreaterThan(2);
    long written = 0;
    for (int round = 0; round < 60; round++) {
      edit(NAMES / 40);
      Path next = save(previous);
      assertThat(bytes(next, previous)).isLessThan(zone * 6 / 10);
      assertThat(bytes(next, null)).isLessThan(2 * zone);
      written += bytes(next, previous);
      Folders.delete(previous);
      previous = next;
    }
    assertThat(written).as("for 1.5 times the zone in edits").isLessThan(4 * zone);
    assertLoads(previous, digest(tables));
  }

  @Test
  void aTrickleLeavesFewFiles() throws IOException {
    Path previous = save(null);
    for (int round = 0; round < 100; round++) {
      edit(3);
      previous = save(previous);
    }
    assertThat(kind(previous, ZoneFileKind.CHANGES)).hasSize(1);
    assertLoads(previous, digest(tables));
  }

  @Test
  void theFirstSaveAfterAReturnCostsWhatWasRedone() throws IOException {
    Path first = save(null);
    var _ = tables.takeChanges();
    edit(NAMES / 20);
    long expected = digest(tables);
    byte[] effects = tables.takeChanges();
    tables = newTables();
    ZoneEditor.Draft draft = tables.draft(first.resolve("zones"));
    draft.redo(effects);
    draft.adopt();
    Path second = save(first);
    assertThat(bytes(second, first)).isLessThan(bytes(first, null) / 15);
    assertLoads(second, expected);
  }

  @Test
  void aDraftRedoesInOrderAndReportsAFailureBeforeItIsAdopted() throws IOException {
    Path first = save(null);
    var _ = tables.takeChanges();
    ZoneTables returning = newTables();
    ZoneEditor.Draft sound = returning.draft(first.resolve("zones"));
    ZoneEditor.Draft broken = returning.draft(first.resolve("zones"));
    for (int stretch = 0; stretch < 50; stretch++) {
      edit(2000);
      sound.redo(tables.takeChanges());
    }
    sound.adopt();
    assertThat(digest(returning)).isEqualTo(digest(tables));

    edit(2000);
    byte[] torn = Arrays.copyOf(tables.takeChanges(), 5000);
    long before = digest(returning);
    assertThatThrownBy(
            () -> {
              broken.redo(torn);
              broken.adopt();
            })
        .isInstanceOf(MalformedException.class);
    assertThat(digest(returning)).isEqualTo(before);
  }

  @Test
  void aDraftTakesChangesBeforeItsZonesAreLoaded() throws IOException {
    Path first = save(null);
    var _ = tables.takeChanges();
    Deque<Runnable> unstarted = new ArrayDeque<>();
    ZoneTables returning = new ZoneTables(ZoneTables.LARGE_NAMES, unstarted::add);
    ZoneEditor.Draft draft = returning.draft(first.resolve("zones"));
    for (int edits : List.of(3, 10_000, 1, 10_000)) {
      edit(edits);
      draft.redo(tables.takeChanges());
    }

    assertThat(draft.isLoading()).isTrue();
    while (!unstarted.isEmpty()) {
      unstarted.remove().run();
    }
    assertThat(draft.isLoading()).isFalse();
    draft.adopt();

    assertThat(digest(returning)).isEqualTo(digest(tables));
    tables = returning;
    assertLoads(save(first), digest(returning));
  }

  /** Saves fail, go uncounted or run beside edits. Revisions are dropped, and the node restarts. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void noChangeIsLostWhateverBecomesOfEarlierSaves(int seed) throws IOException {
    random = new Random(seed);
    Path counted = save(null);
    for (int round = 0; round < 25; round++) {
      edit(1 << random.nextInt(15));
      switch (random.nextInt(8)) {
        case 0 -> Folders.delete(save(counted));
        case 1 -> {
          Runnable failing = tables.save(files.resolve("absent/zones"), counted);
          assertThatThrownBy(failing::run).isNotNull();
        }
        case 2 -> delete(random.nextInt(NAMES), 1 << random.nextInt(15));
        case 3 -> {
          for (int turn = 0; turn < 60; turn++) {
            var _ = tables.snapshot();
            tables.tidy();
          }
        }
        default -> edit(random.nextInt(100));
      }
      long expected = digest(tables);
      if (random.nextBoolean()) {
        reviseWithoutCommit();
      }
      Path next = Files.createDirectory(files.resolve("save-" + ++saves));
      var saving = CompletableFuture.runAsync(tables.save(next.resolve("zones"), counted));
      edit(random.nextInt(5000));
      saving.join();
      Folders.delete(counted);
      counted = next;
      ZoneTables loaded = assertLoads(counted, expected);
      tables = random.nextInt(4) == 0 ? loaded : tables;
    }
  }

  @Test
  void damageToChangesIsRefusedAndNotPassedOn() throws IOException {
    Path first = save(null);
    edit(50);
    Path second = save(first);
    Path file = kind(second, ZoneFileKind.CHANGES).getFirst();
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at += sound.length / 10) {
      byte[] flipped = sound.clone();
      flipped[at] ^= 0x10;
      for (byte[] damaged : List.of(Arrays.copyOf(sound, at), flipped)) {
        Files.write(file, damaged);
        assertThatThrownBy(() -> load(second))
            .isInstanceOf(MalformedException.class)
            .hasMessageContaining(file.getFileName().toString());
      }
    }
    edit(50);
    assertLoads(save(second), digest(tables));
  }

  private void edit(int count) {
    for (int left = count; left > 0; left--) {
      Name name = Name.of(random.nextInt(NAMES + NAMES / 5) + ".earth.");
      int bytes = random.nextInt(200) == 0 ? 240 + random.nextInt(30) : 100 + random.nextInt(40);
      tables.put(APEX, name, random.nextInt(8) == 0 ? List.of() : List.of(record(name, bytes)));
      if (left % 1000 == 0) {
        var _ = tables.snapshot();
      }
    }
  }

  private void delete(int from, int count) {
    for (int i = from; i < from + count; i++) {
      tables.put(APEX, Name.of(i + ".earth."), List.of());
    }
  }

  private void reviseWithoutCommit() {
    Revision open = tables.revise(APEX);
    for (int left = random.nextInt(5000); left > 0; left--) {
      Name name = Name.of(random.nextInt(NAMES) + ".earth.");
      byte[] records = Records.pack(List.of(record(name, DATA_BYTES)));
      open.seek(name.wire(), 0, name.length(), name.hash());
      open.put(name.wire(), 0, name.length(), name.hash(), records, records.length);
    }
  }

  private Rr record(Name owner, int bytes) {
    return new Rr(
        owner, Type.NULL, 60, ByteBuffer.allocate(bytes).putLong(random.nextLong()).array());
  }

  private Path save(@Nullable Path previous) throws IOException {
    Path folder = Files.createDirectory(files.resolve("save-" + ++saves));
    tables.save(folder.resolve("zones"), previous).run();
    return folder;
  }

  private static ZoneTables assertLoads(Path folder, long digest) throws IOException {
    for (Path file : Folders.list(folder)) {
      try (InputStream bytes = Files.newInputStream(file)) {
        ZoneTables.check(file, bytes);
      }
    }
    ZoneTables loaded = load(folder);
    assertThat(digest(loaded)).isEqualTo(digest);
    return loaded;
  }

  private static ZoneTables newTables() {
    return new ZoneTables(ZoneTables.LARGE_NAMES, ForkJoinPool.commonPool());
  }

  private static ZoneTables load(Path folder) {
    ZoneTables loaded = newTables();
    loaded.load(folder.resolve("zones"));
    return loaded;
  }

  /** The zone is small enough for one turn to cover every entry. */
  private static long digest(ZoneTables of) {
    assertThat(ZoneDigest.turns(of.snapshot())).isOne();
    return of.digest(0).getAsLong();
  }

  private static List<Path> kind(Path folder, ZoneFileKind kind) {
    return Folders.list(folder).stream()
        .filter(file -> ZoneFileKind.of(file.getFileName().toString()) == kind)
        .toList();
  }

  /** The size of the files that are not shared with another folder. */
  private static long bytes(Path folder, @Nullable Path other) throws IOException {
    long bytes = 0;
    for (Path file : Folders.list(folder)) {
      Path twin = other == null ? null : other.resolve(file.getFileName());
      boolean shared = twin != null && Files.exists(twin) && Files.isSameFile(file, twin);
      bytes += shared ? 0 : Files.size(file);
    }
    return bytes;
  }
}
