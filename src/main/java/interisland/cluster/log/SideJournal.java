package interisland.cluster.log;

import interisland.base.store.Disk;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Files in which a node keeps promises that it has made outside the log. The raft loop calls.
 *
 * @param gather brings all members' promises into the log. A backup, and the checkpoint for a node
 *     that has lost its disk, wait for that.
 * @param damage says what is wrong with this node's files, if they are counted on
 */
public record SideJournal(
    Supplier<CompletableFuture<?>> gather, Supplier<Optional<String>> damage) {
  public static final SideJournal NONE =
      new SideJournal(() -> CompletableFuture.completedFuture(true), Optional::empty);

  public static Path folder(Disk disk) {
    return disk.root().resolve("tickets");
  }

  /** The folder's second copy, which an island's only voter keeps. */
  public static Path twin(Disk disk) {
    return disk.root().resolve("tickets-twin");
  }

  /**
   * While this file exists, the island counts on the journal. The journal creates it, and notes in
   * it how far it has got. It is deleted when the folder begins anew.
   */
  public static Path mark(Disk disk) {
    return disk.root().resolve("journaled");
  }
}
