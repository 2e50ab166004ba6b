package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.MalformedException;
import interisland.base.store.Folders;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

class LargeZoneFilesTest {
  private static final Name APEX = Name.of("earth.");
  private static final ZoneInfo INFO = new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN);
  private static final Name LAST = Name.of(ZoneTables.LARGE_NAMES + ".earth.");
  private static final Head HEAD = new Head(1, 2, new byte[] {3}, new byte[] {4});

  @TempDir private Path files;
  private final ZoneTables tables = new ZoneTables();

  @BeforeEach
  void installLargeZone() {
    ZoneEditor.Builder builder = tables.newBuilder(APEX);
    builder.add(new Rr(APEX, Type.SOA, 60, new byte[22]));
    builder.add(new Rr(APEX, Type.NS, 60, Name.of("ns.luna.").wire()));
    for (int i = 1; i <= ZoneTables.LARGE_NAMES; i++) {
      builder.add(address(Name.of(i + ".earth."), 1));
    }
    tables.install(builder.finish(), INFO, HEAD);
  }

  @Test
  void anUnchangedZoneIsSharedWhileOthersChangeAndAfterALoad() throws IOException {
    Path first = save(tables, "first", null);
    tables.setConfirmedAt("earth", 77);
    tables.installPartial(Name.of("luna."), INFO, HEAD);
    Path second = save(tables, "second", first);
    Path third = save(load(second), "third", second);
    assertThat(Files.isSameFile(ownFile(first), ownFile(third))).isTrue();
    Folders.delete(first);
    Folders.delete(second);
    assertHolds(third, 1);
    assertThat(load(third).snapshot().confirmedAt("earth")).isEqualTo(77);
  }

  @Test
  void aSaveKeepsNoMemoryOnceItHasRun() throws InterruptedException {
    Shard shard = ((TableZone) tables.snapshot().get(APEX)).table().layout().shard(LAST.hash());
    shard.retain();
    Runnable save = tables.save(files.resolve("zones"));
    tables.remove(APEX);
    assertThat(tables.snapshot().get(APEX)).isNull();
    System.gc();
    save.run();
    for (int tries = 0; tries < 1000 && shard.isShared(); tries++) {
      System.gc();
      Thread.sleep(20);
    }
    assertThat(shard.isShared()).isFalse();
    assertThatThrownBy(save::run).isInstanceOf(NoSuchElementException.class);
    shard.release();
    assertHolds(files, 1);
  }

  @Test
  void recordsThatAreReadOnceFreeEachShardInTurn() {
    Shard first = ((TableZone) tables.snapshot().get(APEX)).table().layout().shard(0);
    first.retain();
    List<Boolean> kept = new ArrayList<>();
    List<Rr> read = new ArrayList<>();
    try (HeldRecords held = new HeldRecords(tables.snapshot().get(APEX))) {
      tables.remove(APEX);
      assertThat(tables.snapshot().get(APEX)).isNull();
      held.forEach(
          batch -> {
            for (int tries = 0; !kept.isEmpty() && tries < 100 && first.isShared(); tries++) {
              System.gc();
              LockSupport.parkNanos(20_000_000);
            }
            kept.add(first.isShared());
            read.addAll(batch.toList());
          });
    }
    first.release();
    assertThat(kept).startsWith(true, false);
    assertThat(read.size()).isEqualTo(ZoneTables.LARGE_NAMES + 1);
  }

  @Test
  void damageToAFileThatHasBeenLoadedIsNeverServed() throws IOException {
    Path first = save(tables, "first", null);
    ZoneTables loaded = load(first);
    try (FileChannel file = FileChannel.open(ownFile(first), StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate((int) file.size()), 0);
    }
    assertThat(records(loaded).equals(records(tables))).isTrue();
  }

  @Test
  void aDigestFindsAChangedEntryInOneTurnHoweverTheTablesArePacked() throws IOException {
    ZoneTables grown = load(save(tables, "first", null));
    List<Name> passing =
        IntStream.range(0, 100_000).mapToObj(i -> Name.of("x" + i + ".earth.")).toList();
    passing.forEach(name -> grown.put(APEX, name, List.of(address(name, 1))));
    passing.forEach(name -> grown.put(APEX, name, List.of()));
    // With these the zones are too many names for one turn.
    Name small = Name.of("7.0.luna.");
    for (ZoneTables each : List.of(tables, grown)) {
      for (int zone = 0; zone < 60; zone++) {
        Name apex = Name.of(zone + ".luna.");
        each.installPartial(apex, INFO, HEAD);
        for (int i = 0; i < 3000; i++) {
          each.hold(
              apex,
              Name.of(i + "." + apex),
              new Verdict(Verdict.Kind.ABSENT, List.of(), List.of()));
        }
      }
    }
    assertThat(turnsThatDiffer(grown)).isZero();
    grown.put(APEX, LAST, List.of(address(LAST, 2)));
    assertThat(turnsThatDiffer(grown)).isOne();
    grown.put(APEX, LAST, List.of(address(LAST, 1)));
    grown.hold(small.parent(), small, new Verdict(Verdict.Kind.EXISTS, List.of(), List.of()));
    assertThat(turnsThatDiffer(grown)).isOne();
    grown.setConfirmedAt("luna", 5);
    assertThat(turnsThatDiffer(grown)).isEqualTo(2);
  }

  private long turnsThatDiffer(ZoneTables other) {
    return IntStream.range(0, 2)
        .filter(turn -> tables.digest(turn).getAsLong() != other.digest(turn).getAsLong())
        .count();
  }

  @Test
  void oneEditCostsASmallDelta() throws IOException {

    Path first = save(tables, "first", null);
    tables.put(APEX, LAST, List.of(address(LAST, 2)));
    Path second = save(tables, "second", first);
    Path base = second.resolve(ownFile(first).getFileName());
    assertThat(Files.isSameFile(ownFile(first), base)).isTrue();
    for (Path file : Folders.list(second)) {
      assertThat(file.equals(base) || Files.size(file) < 1000).isTrue();
    }
    assertHolds(first, 1);
    assertHolds(second, 2);
  }

  /** Rounds of every size, some in one part of the table so that its shards split. */
  @Test
  void deltasAndRedoneChangesGiveTheSameZoneThroughLoadsAndDroppedDrafts() throws IOException {

    Random random = new Random(1);
    Path previous = save(tables, "0", null);
    ZoneTables follower = load(previous);
    var _ = tables.takeChanges();
    Set<Integer> fileCounts = new HashSet<>();
    for (int round = 1; round <= 30; round++) {
      boolean narrow = random.nextBoolean();
      for (int left = 1 << random.nextInt(15); left > 0; ) {
        Name name = Name.of(random.nextInt(narrow ? 3_000_000 : 200_000) + ".earth.");
        if (!narrow || name.tag() >> (Name.TAG_BITS - 5) == 0) {
          tables.put(APEX, name, left-- % 5 == 0 ? List.of() : List.of(address(name, round)));
        }
      }
      follower.redo(tables.takeChanges());
      Revision dropped = follower.revise(APEX);
      dropped.seek(LAST.wire(), 0, LAST.length(), LAST.hash());
      dropped.put(LAST.wire(), 0, LAST.length(), LAST.hash(), new byte[0], 0);
      previous = save(follower, Integer.toString(round), previous);
      fileCounts.add(Folders.list(previous).size());
      ZoneTables loaded = load(previous);
      assertThat(records(loaded).equals(records(tables))).isTrue();
      follower = random.nextInt(3) == 0 ? loaded : follower;
    }
    assertThat(fileCounts).contains(2, 3, 4).allMatch(count -> count < 12);
  }

  /** Entries shrink, grow, go and come back. Each round's checkpoint follows the last. */
  @Test
  void aDraftGivesTheSameZoneAndLeavesEarlierSnapshotsAlone() throws IOException {
    Random random = new Random(2);
    Path previous = save(tables, "0", null);
    ZoneTables follower = load(previous);
    var _ = tables.takeChanges();
    for (int round = 1; round <= 6; round++) {
      List<Rr> before = records(follower);
      ZoneEditor.Draft draft = follower.draft(previous.resolve("zones"));
      for (int stretch = 0; stretch < 3; stretch++) {
        draft.redo(change(random, 4 << (2 * round)));
      }
      assertThat(records(follower).equals(before)).isTrue();
      draft.adopt();
      previous = save(follower, Integer.toString(round), previous);
      assertThat(records(follower).equals(records(tables))).isTrue();
      assertThat(records(load(previous)).equals(records(tables))).isTrue();
    }
    Zone shown = follower.snapshot().get(APEX);
    List<Rr> before = records(shown);
    follower.redo(change(random, 10_000));
    assertThat(records(shown).equals(before)).isTrue();
  }

  @Test
  void aCheckpointHasWhatADraftOverwroteThoughNoShardFilledUp() throws IOException {
    Path first = save(tables, "first", null);
    var _ = tables.takeChanges();
    for (int i = 1; i <= 5000; i++) {
      Name name = Name.of(i + ".earth.");
      tables.put(APEX, name, List.of(address(name, 2)));
    }
    ZoneTables follower = new ZoneTables();
    ZoneEditor.Draft draft = follower.draft(first.resolve("zones"));
    draft.redo(tables.takeChanges());
    draft.adopt();
    assertThat(records(load(save(follower, "second", first))).equals(records(tables))).isTrue();
  }

  private byte[] change(Random random, int names) {
    for (int left = names; left > 0; left--) {
      Name name = Name.of(random.nextInt(110_000) + ".earth.");
      int first = random.nextInt(100);
      tables.put(
          APEX,
          name,
          IntStream.range(0, random.nextInt(40) == 0 ? 60 : random.nextInt(3))
              .mapToObj(i -> address(name, first + i))
              .toList());
    }
    return tables.takeChanges();
  }

  private static List<Rr> records(ZoneTables from) {
    return records(from.snapshot().get(APEX));
  }

  private static List<Rr> records(Zone zone) {
    List<Rr> all = new ArrayList<>();
    zone.names().forEach(name -> all.addAll(zone.at(name)));
    return all;
  }

  @Test
  void anotherVersionIsNeverShared() throws IOException {
    Path first = save(tables, "first", null);
    tables.put(APEX, LAST, List.of(address(LAST, 2)));
    Path second = save(tables, "second", first);
    Path third = save(tables, "third", first);
    assertHolds(first, 1);
    assertHolds(second, 2);
    assertHolds(third, 2);
  }

  @Test
  void aZoneIsWrittenAgainWhenThePreviousFolderIsGone() throws IOException {
    Path first = save(tables, "first", null);
    Folders.delete(first);
    assertHolds(save(tables, "second", first), 1);
  }

  @Test
  void aDamagedShortOrMissingFileIsRefusedByName() throws IOException {
    Path folder = save(tables, "first", null);
    Path file = ownFile(folder);
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
    assertRefused(folder, file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertRefused(folder, file);
    Files.delete(file);
    assertRefused(folder, file);
  }

  @Test
  void manySmallZonesAreSharedUntilOneChangesGoesOrComes() throws IOException {
    tables.remove(APEX);
    int count = SavedZones.OWN_FILE_ZONES + 1;
    for (int i = 0; i < count; i++) {
      tables.installPartial(Name.of(i + ".luna."), INFO, HEAD);
    }
    Path first = save(tables, "first", null);
    tables.setConfirmedAt("earth", 77);
    Path second = save(tables, "second", first);
    Path third = save(load(second), "third", second);
    assertThat(Files.isSameFile(ownFile(first), ownFile(third))).isTrue();
    assertThat(load(third).snapshot().all()).hasSize(count);

    Name one = Name.of("7.luna.");
    tables.setInfo(one, INFO.withConfirmedAt(5));
    Path changed = save(tables, "changed", second);
    assertThat(load(changed).snapshot().get(one).info().confirmedAt()).isEqualTo(5);
    assertThat(load(save(tables, "stale", second)).snapshot().get(one).info().confirmedAt())
        .isEqualTo(5);
    tables.remove(one);
    Path fewer = save(tables, "fewer", changed);
    assertThat(load(fewer).snapshot().get(one)).isNull();
    tables.installPartial(one, INFO, HEAD);
    Path more = save(tables, "more", fewer);
    assertThat(load(more).snapshot().all()).hasSize(count);

    Path file = ownFile(more);
    Files.delete(file);
    assertRefused(more, file);
  }

  private static void assertRefused(Path folder, Path file) {
    assertThatThrownBy(() -> load(folder))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(file.getFileName().toString());
  }

  private static void assertHolds(Path folder, int host) {
    assertThat(load(folder).snapshot().get(APEX).at(LAST)).containsExactly(address(LAST, host));
  }

  private static Rr address(Name owner, int host) {
    return new Rr(owner, Type.A, 60, new byte[] {10, 0, 0, (byte) host});
  }

  private Path save(ZoneTables from, String name, @Nullable Path previous) throws IOException {
    Path folder = Files.createDirectory(files.resolve(name));
    from.save(folder.resolve("zones"), previous).run();
    return folder;
  }

  private static ZoneTables load(Path folder) {
    ZoneTables loaded = new ZoneTables();
    loaded.load(folder.resolve("zones"));
    return loaded;
  }

  private static Path ownFile(Path folder) throws IOException {
    try (Stream<Path> all = Files.list(folder)) {
      return all.filter(file -> !file.endsWith("zones")).findFirst().orElseThrow();
    }
  }
}
