package interisland.cluster.member;

import interisland.base.codec.MalformedException;
import interisland.base.store.UnwritableException;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import interisland.cluster.log.NodeAlarm;
import interisland.cluster.log.SideJournal;
import interisland.cluster.message.Peers;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Opens a node's data folder, and judges whether the node may count on it. The raft loop owns it.
 */
final class FolderOpener {
  /** What the folder turned out to be. */
  sealed interface Outcome {}

  /** The caller must close the log. */
  record Trusted(LogStore log, Checkpoint checkpoint) implements Outcome {}

  /** The node must be refilled. */
  record Untrusted(NodeAlarm alarm, String why) implements Outcome {
    Untrusted(String why) {
      this(NodeAlarm.UNTRUSTED_FOLDER, why);
    }
  }

  /** The node must be refilled, unless a later reading goes better. */
  record Damaged(String why) implements Outcome {}

  private final Member self;
  private final DataFolder data;
  private final Peers peers;
  private final SideJournal sideJournal;
  private final Scrubber scrubber;

  FolderOpener(
      Member self, DataFolder data, Peers peers, SideJournal sideJournal, Scrubber scrubber) {
    this.self = self;
    this.data = data;
    this.peers = peers;
    this.sideJournal = sideJournal;
    this.scrubber = scrubber;
  }

  /**
   * Throws if the disk cannot be written.
   *
   * @param afterFailure whether to check every file, and to rewrite the log if there is room
   */
  Outcome open(boolean afterFailure, boolean hasRoom) {
    // Otherwise a quota, a read-only disk or a wrong owner would pass for damage.
    data.checkWritable();
    data.finishReplacing();
    DataFolder.Contents contents;
    try {
      if (data.isEmpty()) {
        return new Untrusted("is empty");
      }
      peers.setCluster(data.newestCheckpoint().manifest().cluster());
      contents = afterFailure ? data.open() : data.openQuickly();
      if (afterFailure && hasRoom) {
        contents = data.withLogRewritten(contents);
      }
      scrubber.opened(contents.checkpoint());
    } catch (UnwritableException e) {
      throw e;
    } catch (MalformedException | UncheckedIOException e) {
      return data.mend()
          ? open(afterFailure, hasRoom)
          : new Damaged("is damaged (" + e.getMessage() + ")");
    }
    return judge(contents);
  }

  private Outcome judge(DataFolder.Contents contents) {
    LogStore log = contents.log();
    Untrusted doubt;
    try {
      peers.recall(log);
      doubt = doubt(log);
    } catch (RuntimeException e) {
      log.close();
      throw e;
    }
    if (doubt == null) {
      return new Trusted(log, contents.checkpoint());
    }
    log.close();
    return doubt;
  }

  private @Nullable Untrusted doubt(LogStore log) {
    if (!log.mayBelongTo(self)) {
      return new Untrusted("is another member's");
    }
    if (data.isRefuted() || !log.stamp().isIntact(data.disk())) {
      return new Untrusted("is not the one that it last ran on");
    }
    return sideJournal
        .damage()
        .get()
        .map(why -> new Untrusted(NodeAlarm.DAMAGED_JOURNAL, why))
        .orElse(null);
  }
}
