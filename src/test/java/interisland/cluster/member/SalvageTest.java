package interisland.cluster.member;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.base.store.RocksDisk;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.LogRecord;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import interisland.cluster.log.Operation;
import interisland.cluster.log.ReplicatedMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Salvages logs that are written by hand, in real files. */
class SalvageTest {
  private static final List<Member> VOTERS =
      Stream.of("a", "b", "c").map(name -> new Member(name, name + ":1")).toList();
  private static final byte[] NEW_TERM = new Operation.NewTerm().encode();

  @TempDir Path folder;

  @Test
  void lostWritesThatEndWhereATermBeginsJoinNoTwoHistories() throws IOException {
    try (RocksDisk disk = new RocksDisk(folder)) {
      Path file;
      long lostFrom;
      try (LogStore log = founded(disk)) {
        log.append(new LogRecord(2, 2, NEW_TERM));
        log.append(new LogRecord(3, 2, batch(10)));
        log.append(new LogRecord(4, 2, batch(10)));
        log.sync();
        file =
            Folders.list(folder.resolve("log")).stream()
                .filter(each -> each.toString().endsWith(".log"))
                .toList()
                .getLast();
        lostFrom = Files.size(file);
        log.dropFrom(3);
        log.append(new LogRecord(3, 3, NEW_TERM));
        log.append(new LogRecord(4, 3, batch(40_000)));
        log.sync();
        log.append(new LogRecord(5, 4, NEW_TERM));
        log.append(new LogRecord(6, 4, batch(10)));
        log.sync();
      }
      byte[] bytes = Files.readAllBytes(file);
      bytes[(int) lostFrom] ^= 1;
      Files.write(file, bytes);

      assertThat(salvage(disk).position()).isEqualTo(4);
    }
  }

  @Test
  void aSalvageAppliesNothingAfterASwitch() {
    int later = ReplicatedMachine.NEWEST_FORMAT + 1;
    try (RocksDisk disk = new RocksDisk(folder)) {
      try (LogStore log = founded(disk)) {
        log.append(new LogRecord(2, 2, NEW_TERM));
        log.append(new LogRecord(3, 2, new Operation.Switch(later).encode()));
        log.append(new LogRecord(4, 2, batch(10)));
        log.sync();
      }
      Checkpoint salvaged = salvage(disk);
      assertThat(salvaged.position()).isEqualTo(3);
      assertThat(salvaged.format()).isEqualTo(later);
    }
  }

  private static LogStore founded(RocksDisk disk) {
    var _ = Founding.found(disk, VOTERS, ChainMachine.first("input"));
    return new DataFolder(disk).open().log();
  }

  /** It has no session, so it changes nothing. */
  private static byte[] batch(int bytes) {
    Operation.Item item = new Operation.Item(Operation.Item.Kind.COMMAND, new byte[bytes]);
    return new Operation.Batch(VOTERS.getFirst(), 1, 0, 0, List.of(item)).encode();
  }

  private static Checkpoint salvage(RocksDisk disk) {
    return Checkpoint.read(
        Salvage.of(
            disk,
            store -> new ChainMachine(store, new ChainMachine.Witness() {}),
            new Salvage.Owner() {}));
  }
}
