package interisland.ticket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.MalformedException;
import interisland.base.store.Folders;
import interisland.base.store.MemoryDisk;
import interisland.cluster.log.SideJournal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class JournalFilesTest {
  private final MemoryDisk disk = new MemoryDisk();

  private static List<JournalBatch> batch(long seq, int bytes) {
    return List.of(new JournalBatch(1, 1, 7, seq, 1, new byte[bytes]));
  }

  private List<Long> recovered() {
    List<Long> seqs = new ArrayList<>();
    var _ = new JournalFiles(disk, 5, (batch, _) -> seqs.add(batch.seq()));
    return seqs;
  }

  private Path file(int which) {
    return disk.root().resolve("tickets/journal-" + which);
  }

  @Test
  void whatIsNeededSurvivesEveryLapAndRestart() throws IOException {
    Random random = new Random(1);
    NavigableMap<Long, Long> needed = new TreeMap<>();
    JournalFiles files = new JournalFiles(disk, random.nextLong(), (_, _) -> {});
    for (long seq = 1; seq < 1500; seq++) {
      long oldest = needed.isEmpty() ? Long.MAX_VALUE : needed.firstKey();
      needed.put(files.append(batch(seq, random.nextInt(20_000)), oldest), seq);
      assertThat(recovered()).containsExactlyInAnyOrderElementsOf(needed.values());
      if (random.nextInt(20) == 0) {
        files = new JournalFiles(disk, random.nextLong(), (_, _) -> {});
      }
      while (needed.size() > 60 || (!needed.isEmpty() && random.nextInt(100) < 48)) {
        needed.pollFirstEntry();
      }
    }
    assertThat(Files.size(file(0)) + Files.size(file(1))).isLessThan(3 << 20);
  }

  @Test
  void aTornRecordEndsTheJournalAndIsWrittenOver() throws IOException {
    JournalFiles files = new JournalFiles(disk, 400, (_, _) -> {});
    long first = files.append(batch(1, 100), Long.MAX_VALUE);
    byte[] mark = Files.readAllBytes(SideJournal.mark(disk));
    files.append(batch(2, 100), first);
    Files.write(SideJournal.mark(disk), mark);
    disk.overwrite(file(0), 200, new byte[] {1});
    assertThat(Journal.damage(disk)).isEmpty();
    assertThat(recovered()).containsExactly(1L);

    new JournalFiles(disk, 9, (_, _) -> {}).append(batch(3, 10), first);
    assertThat(recovered()).containsExactlyInAnyOrder(1L, 3L);
  }

  @Test
  void noTornWriteLooksLikeDamageWhicheverSectorsItReached() throws IOException {
    Random random = new Random(2);
    NavigableMap<Long, Long> needed = new TreeMap<>();
    for (long seq = 1; seq < 600; seq++) {
      JournalFiles files = new JournalFiles(disk, random.nextLong(), (_, _) -> {});
      List<byte[]> before = List.of(Files.readAllBytes(file(0)), Files.readAllBytes(file(1)));
      long oldest = needed.isEmpty() ? Long.MAX_VALUE : needed.firstKey();
      files.prepare();
      byte[] mark = Files.readAllBytes(SideJournal.mark(disk));
      long record = files.append(batch(seq, 1 + random.nextInt(40_000)), oldest);
      for (int which = 0; which < 2 && seq % 2 == 0; which++) {
        byte[] torn = Files.readAllBytes(file(which));
        byte[] old = Arrays.copyOf(before.get(which), torn.length);
        for (int at = 0; at < torn.length; at += 512) {
          if (random.nextBoolean()) {
            System.arraycopy(old, at, torn, at, Math.min(512, torn.length - at));
          }
        }
        Files.write(file(which), torn);
        Files.write(SideJournal.mark(disk), mark);
      }
      assertThat(Journal.damage(disk)).isEmpty();
      assertThat(recovered()).containsAll(needed.values());
      if (seq % 2 == 1) {
        needed.put(record, seq);
      }
      while (!needed.isEmpty() && random.nextInt(100) < 35) {
        needed.pollFirstEntry();
      }
    }
  }

  enum Harm {
    FOLDER_DELETED,
    FILE_DELETED,
    CUT_SHORT,
    ZEROED,
    OLDER_FILE_CHANGED,
    FIRST_RECORD_CHANGED,
    MIDDLE_RECORD_CHANGED,
    NEWEST_RECORD_CHANGED,
    OLDER_COPY,
    ANOTHER_NODES
  }

  /** Writes five records, harms {@code tickets/}, and returns the batches that are left there. */
  private List<Long> writeAndHarm(Harm harm, boolean twinned) throws IOException {
    JournalFiles files = new JournalFiles(disk, 400, (_, _) -> {});
    files.wantTwin(twinned);
    files.append(batch(1, 10), Long.MAX_VALUE);
    long first = files.append(batch(2, JournalFiles.LAP_BYTES), Long.MAX_VALUE);
    LongStream.of(3, 4).forEach(seq -> files.append(batch(seq, 1000), first));
    MemoryDisk older = disk.copy();
    files.append(batch(5, 1000), first);
    assertThat(recovered()).containsExactly(2L, 3L, 4L, 5L);
    return switch (harm) {
      case FOLDER_DELETED -> {
        Folders.delete(file(0).getParent());
        yield List.of();
      }
      case FILE_DELETED -> {
        Folders.delete(file(1));
        yield List.of(2L);
      }
      case CUT_SHORT -> {
        Files.write(file(1), Arrays.copyOf(Files.readAllBytes(file(1)), 1500));
        yield List.of(2L, 3L);
      }
      case ZEROED -> {
        Files.write(file(0), new byte[JournalFiles.LAP_BYTES]);
        Files.write(file(1), new byte[JournalFiles.LAP_BYTES]);
        yield List.of();
      }
      case OLDER_FILE_CHANGED -> change(0, 5000, 3L, 4L, 5L);
      case FIRST_RECORD_CHANGED -> change(1, 1, 2L, 4L, 5L);
      case MIDDLE_RECORD_CHANGED -> change(1, 1500, 2L, 3L, 5L);
      case NEWEST_RECORD_CHANGED -> change(1, 2500, 2L, 3L, 4L);
      case OLDER_COPY -> takeFolderOf(older, 2L, 3L, 4L);
      case ANOTHER_NODES -> {
        MemoryDisk other = new MemoryDisk();
        new JournalFiles(other, 1L << 50, (_, _) -> {}).append(batch(9, 10), Long.MAX_VALUE);
        yield takeFolderOf(other, 9L);
      }
    };
  }

  @ParameterizedTest
  @EnumSource
  void theTwinMendsAnyDamageAndIsMendedInTurn(Harm harm) throws IOException {
    var _ = writeAndHarm(harm, true);
    assertThat(Journal.damage(disk)).isEmpty();
    assertThat(recovered()).containsExactly(2L, 3L, 4L, 5L);

    disk.overwrite(SideJournal.twin(disk).resolve("journal-1"), 1500, new byte[] {1});
    new JournalFiles(disk, 9, (_, _) -> {}).prepare();
    Folders.delete(SideJournal.folder(disk));
    assertThat(recovered()).containsExactly(2L, 3L, 4L, 5L);
  }

  @Test
  void anOlderCopyLosesToItsTwinEvenIfTheJournalIsNoLongerCountedOn() throws IOException {
    var _ = writeAndHarm(Harm.OLDER_COPY, true);
    Folders.delete(SideJournal.mark(disk));
    assertThat(recovered()).containsExactly(2L, 3L, 4L, 5L);
  }

  @Test
  void damageToBothCopiesIsRefusedAndThenCostsOnlyWhatBothLack() throws IOException {
    var _ = writeAndHarm(Harm.NEWEST_RECORD_CHANGED, true);
    disk.overwrite(SideJournal.twin(disk).resolve("journal-1"), 1500, new byte[] {1});
    assertThatThrownBy(this::recovered).isInstanceOf(MalformedException.class);
    Folders.delete(SideJournal.mark(disk));
    assertThat(recovered()).containsExactly(2L, 3L, 4L, 5L);
  }

  @Test
  void aTwinBeginsWithTheEarlierRecordsAndGoesOnceItIsNotWanted() {
    JournalFiles files = new JournalFiles(disk, 400, (_, _) -> {});
    long first = files.append(batch(1, 100), Long.MAX_VALUE);
    assertThat(SideJournal.twin(disk)).doesNotExist();
    files.wantTwin(true);
    files.append(batch(2, 100), first);
    disk.crash(new Random(1));
    Folders.delete(SideJournal.folder(disk));
    assertThat(recovered()).containsExactly(1L, 2L);
    files.wantTwin(false);
    files.prepare();
    assertThat(SideJournal.twin(disk)).doesNotExist();
  }

  @ParameterizedTest
  @EnumSource
  void damageIsRefusedUntilTheJournalIsNoLongerCountedOn(Harm harm) throws IOException {
    List<Long> left = writeAndHarm(harm, false);
    assertThatThrownBy(this::recovered).isInstanceOf(MalformedException.class);
    assertThat(Journal.damage(disk)).isPresent();

    Folders.delete(SideJournal.mark(disk));
    assertThat(recovered()).isEqualTo(left);
    new JournalFiles(disk, 9, (_, _) -> {}).prepare();
    assertThat(Journal.damage(disk)).isEmpty();
    assertThat(recovered()).isEqualTo(left);
  }

  private List<Long> change(int which, int at, Long... left) {
    disk.overwrite(file(which), at, new byte[] {1});
    return List.of(left);
  }

  private List<Long> takeFolderOf(MemoryDisk other, Long... left) {
    Folders.delete(file(0).getParent());
    Folders.copy(other.root().resolve("tickets"), file(0).getParent());
    return List.of(left);
  }

  @Test
  void theOlderFileIsMissedEvenWhenTheLapIsFull() {
    JournalFiles files = new JournalFiles(disk, 400, (_, _) -> {});
    long first = files.append(batch(1, JournalFiles.LAP_BYTES), Long.MAX_VALUE);
    files.append(batch(2, JournalFiles.LAP_BYTES), first);
    assertThat(recovered()).containsExactly(1L, 2L);
    disk.overwrite(file(0), 5000, new byte[] {1});
    assertThat(Journal.damage(disk)).hasValue("tickets/ lacks a record that is still needed");
  }

  @Test
  void anOlderCopyShowsEvenAfterAPowerCut() {
    JournalFiles files = new JournalFiles(disk, 400, (_, _) -> {});
    long first = files.append(batch(1, 100), Long.MAX_VALUE);
    MemoryDisk older = disk.copy();
    files.append(batch(2, 100), first);
    disk.crash(new Random(1));
    assertThat(Journal.damage(disk)).isEmpty();
    takeFolderOf(older);
    assertThat(Journal.damage(disk)).isPresent();
  }

  @Test
  void copiedFilesAreSyncedBeforeTheyAreCountedOn() {
    new JournalFiles(disk, 400, (_, _) -> {}).append(batch(1, 100), Long.MAX_VALUE);
    MemoryDisk moved = disk.unsyncedCopy();
    Folders.delete(SideJournal.mark(moved));
    new JournalFiles(moved, 5, (_, _) -> {}).prepare();
    moved.crash(new Random(1));
    assertThat(Journal.damage(moved)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"tickets-twin, tickets", "tickets, tickets-twin"})
  void aCopyThatIsDeletedIsBackWithTheNextRecord(String deleted, String lostLater) {
    JournalFiles files = new JournalFiles(disk, 400, (_, _) -> {});
    files.wantTwin(true);
    long first = files.append(batch(1, 100), Long.MAX_VALUE);
    Folders.delete(disk.root().resolve(deleted));
    files.append(batch(2, 100), first);
    Folders.delete(disk.root().resolve(lostLater));
    assertThat(recovered()).containsExactly(1L, 2L);
  }

  @Test
  void noBadBitInTheMarkCostsARecord() throws IOException {
    new JournalFiles(disk, 400, (_, _) -> {}).append(batch(1, 100), Long.MAX_VALUE);
    byte[] sound = Files.readAllBytes(SideJournal.mark(disk));
    for (int bit = 0; bit < 8 * sound.length; bit++) {
      byte[] bad = sound.clone();
      bad[bit / 8] ^= (byte) (1 << bit % 8);
      Files.write(SideJournal.mark(disk), bad);
      assertThat(recovered()).containsExactly(1L);
    }
  }

  /** An empty folder stands in for a file whose sector has gone bad. */
  @Test
  void aMarkThatCannotBeReadIsReplaced() throws IOException {
    long first = new JournalFiles(disk, 400, (_, _) -> {}).append(batch(1, 100), Long.MAX_VALUE);
    Files.delete(SideJournal.mark(disk));
    Files.createDirectory(SideJournal.mark(disk));
    long second = new JournalFiles(disk, 9, (_, _) -> {}).append(batch(2, 100), first);
    assertThat(JournalMark.read(SideJournal.mark(disk)).newest()).isEqualTo(second);
    assertThat(recovered()).containsExactly(1L, 2L);
  }

  @Test
  void aMarkOfFormat7StillShowsAnOlderCopy() throws IOException {
    long first = new JournalFiles(disk, 400, (_, _) -> {}).append(batch(1, 100), Long.MAX_VALUE);
    Files.write(SideJournal.mark(disk), ByteBuffer.allocate(8).putLong(first + 1).array());
    assertThat(Journal.damage(disk)).isPresent();
  }

  @Test
  void aMarkThatWasDeletedIsBackWithTheNextRecord() throws IOException {
    JournalFiles files = new JournalFiles(disk, 400, (_, _) -> {});
    long first = files.append(batch(1, 100), Long.MAX_VALUE);
    Folders.delete(SideJournal.mark(disk));
    long second = files.append(batch(2, 100), first);
    assertThat(ByteBuffer.wrap(Files.readAllBytes(SideJournal.mark(disk))).getLong())
        .isEqualTo(second);
  }
}
