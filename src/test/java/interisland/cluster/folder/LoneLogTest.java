package interisland.cluster.folder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.Folders;
import interisland.base.store.RocksDisk;
import interisland.cluster.log.LogRecord;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Member;
import interisland.cluster.member.ChainMachine;
import interisland.cluster.member.Founding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log of 100 entries on RocksDB, and a checkpoint at the 50th. */
class LoneLogTest {
  private static final Member SELF = new Member("a", "a:1");
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "1, 2, true",
    "1, 30, true",
    "1, 50, true",
    "1, 51, false",
    "1, 100, false",
    "2, 30, false"
  })
  void onlyALoneVoterLeavesDamageBehindAndOnlyInEntriesThatItCanSpare(
      int voters, long damaged, boolean mended) throws IOException {
    List<Member> members = List.of(SELF, new Member("b", "b:1")).subList(0, voters);
    try (RocksDisk disk = new RocksDisk(folder)) {
      Founding.found(disk, members, ChainMachine.first(""));
      DataFolder data = new DataFolder(disk);
      try (LogStore log = data.open().log()) {
        for (long position = 2; position <= 100; position++) {
          log.append(new LogRecord(position, 1, operation(position)));
          log.sync();
        }
        log.setOwner(SELF.name());
        log.sync();
      }
      Path next = data.newScratch("next").resolve("checkpoint");
      Folders.copy(data.newestCheckpoint().store(), Folders.create(next).resolve(Checkpoint.STORE));
      data.publish(
          Checkpoint.seal(disk, next, 1, new Mark(50, 1, members), null, disk::checkStoreFile));
      Path file =
          Folders.list(folder.resolve("log")).stream()
              .filter(each -> each.toString().endsWith(".log"))
              .toList()
              .getLast();
      byte[] bytes = Files.readAllBytes(file);
      bytes[new String(bytes, ISO_8859_1).indexOf(new String(operation(damaged), ISO_8859_1))] ^= 1;
      Files.write(file, bytes);
      assertThatThrownBy(data::open).hasMessageContaining("synced writes");

      assertThat(data.mendLog()).isEqualTo(mended);
      if (mended) {
        try (LogStore log = data.open().log()) {
          assertThat(log.lastAtOpening()).isEqualTo(100);
          assertThat(log.stamp().isIntact(disk)).isTrue();
          assertThat(log.vote().term()).isEqualTo(1);
        }
        assertThat(data.mendLog()).isFalse();
      } else {
        assertThat(file).hasBinaryContent(bytes);
      }
    }
  }

  private static byte[] operation(long position) {
    return ("entry " + position + ".").getBytes(ISO_8859_1);
  }
}
