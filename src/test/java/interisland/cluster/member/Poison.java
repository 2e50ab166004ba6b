package interisland.cluster.member;

import interisland.base.store.RocksDisk;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.LogRecord;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import interisland.cluster.log.Operation;
import interisland.cluster.log.Operation.Item;
import java.nio.file.Path;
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
}
