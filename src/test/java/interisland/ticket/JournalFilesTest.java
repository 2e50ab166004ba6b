package interisland.ticket;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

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
  void aTornRecordEndsTheJournalAndIsWrittenOver() {
    JournalFiles files = new JournalFiles(disk, 400, (_, _) -> {});
    long first = files.append(batch(1, 100), Long.MAX_VALUE);
    files.append(batch(2, 100), first);
    disk.overwrite(file(0), 200, new byte[] {1});
    assertThat(recovered()).containsExactly(1L);

    new JournalFiles(disk, 9, (_, _) -> {}).append(batch(3, 10), first);
    assertThat(recovered()).containsExactlyInAnyOrder(1L, 3L);
  }
}
