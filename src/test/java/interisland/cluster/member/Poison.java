package interisland.cluster.member;

import interisland.base.store.RocksDisk;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.LogRecord;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import interisland.cluster.log.Operation;
import interisland.cluster.log.Operation.Item;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Puts a command that no version can apply in the log of a stopped node. */
public final class Poison {
  private Poison() {}

  /** Returns the entry's position. */
  public static long append(Path data) {
    try (RocksDisk disk = new RocksDisk(data);
        LogStore log = new DataFolder(disk).open().log()) {
      long last = log.lastAtOpening();
      int term = log.termAt(last);
      Member member = log.horizon().voters().getFirst();
      List<Item> items = List.of(new Item(Item.Kind.COMMAND, new byte[] {-1}));
      log.append(new LogRecord(last + 1, term, new Operation.Open(member, 1).encode()));
      log.append(
          new LogRecord(
              last + 2, term, new Operation.Batch(member, last + 1, 0, 0, items).encode()));
      log.sync();
      return last + 2;
    }
  }

  /** The same, followed in its session by a copy of the log's first commands that hold a text. */
  public static long appendBeforeCopy(Path data, Path source, String text) {
    List<Operation.Batch> found = new ArrayList<>();
    try (RocksDisk disk = new RocksDisk(source);
        LogStore log = new DataFolder(disk).open().log()) {
      log.scanFrom(
          log.base() + 1,
          entry -> {
            if (Operation.decode(entry.operation()) instanceof Operation.Batch batch
                && new String(entry.operation(), StandardCharsets.ISO_8859_1).contains(text)) {
              found.add(batch);
            }
            return true;
          });
    }
    long position = append(data);
    try (RocksDisk disk = new RocksDisk(data);
        LogStore log = new DataFolder(disk).open().log()) {
      Operation.Batch first = found.getFirst();
      var copy = new Operation.Batch(first.member(), position - 1, 1, first.time(), first.items());
      log.append(new LogRecord(position + 1, log.termAt(position), copy.encode()));
      log.sync();
    }
    return position;
  }
}
