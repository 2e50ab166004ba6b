package interisland.cluster.folder;

import interisland.base.store.Folders;
import interisland.base.store.Store;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Mark;
import java.nio.file.Path;

/**
 * Mends the log of an island's only voter, if the damage lies among entries that its checkpoint
 * covers. A node with peers is refilled instead, since it may have lost a vote or a consent.
 */
final class LoneLog {
  private LoneLog() {}

  /** Durably copies what is still needed of a log, and says whether that is proved whole. */
  static boolean copy(DataFolder data, Path log, Checkpoint checkpoint, Store target) {
    Mark mark = checkpoint.manifest().mark();
    Path working = data.newScratch("log");
    try (LogStore read = new LogStore(data.disk().open(working))) {
      // Entries are written in order, so all that the checkpoint lacks come after such a one.
      if (!data.disk()
          .copyPastDamage(
              log, key -> LogStore.isEntryThrough(key, mark.position() + 1), read.store())) {
        return false;
      }
      var _ = checkpoint.verified();
      read.follow(mark);
      if (!read.latestVoters().equals(mark.voters())
          || !read.mayBelongTo(mark.voters().getFirst())
          || read.showable().awaitsRuling()) {
        return false;
      }
      int term = read.termAt(read.lastAtOpening());
      if (read.vote().term() < term) {
        read.setVote(new LogStore.Vote(term, null));
      }
      read.copyAfter(mark.position(), mark.term(), target);
      return true;
    } finally {
      Folders.delete(working);
    }
  }
}
