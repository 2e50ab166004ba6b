package interisland.node;

import interisland.base.store.SmallFile;
import interisland.cluster.log.ReplicatedLog;
import interisland.node.gateway.Island;
import interisland.replication.feed.FeedCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the island's sealed note of its hidden patterns in a file, which a restore leaves in the
 * data folder. At a start, whatever that note hid and the island has forgotten is hidden again. The
 * state loop owns it.
 */
final class HidingRecord {
  private static final Logger LOG = LoggerFactory.getLogger(HidingRecord.class);
  private static final long PAUSE_MS = 100;

  private final Island island;
  private final Path file;

  /** What the file holds, or was last meant to. */
  private byte[] saved;

  private boolean recalled;
  private boolean recalling;

  HidingRecord(Island island, Path folder) {
    this.island = island;
    file = folder.resolve("hidden");
    saved = read(file);
    recalled = saved.length == 0;
  }

  /** Call it on the state loop, once the gateway has joined its island. */
  void start() {
    look();
    island.state().loop().repeat(PAUSE_MS, this::look);
  }

  private void look() {
    if (recalling || island.state().log().role() == ReplicatedLog.Role.CATCHING_UP) {
      return;
    }
    byte[] note = island.feeds().hidingNote();
    if (Arrays.equals(note, saved)) {
      recalled = true;
    } else if (!recalled) {
      recall();
    } else if (note.length > 0) {
      save(note);
    }
  }

  private void recall() {
    recalling = true;
    var _ =
        island
            .state()
            .propose(new FeedCommand.Recall(saved))
            .whenCompleteAsync(
                (_, failure) -> {
                  recalling = false;
                  recalled = failure == null;
                },
                island.state().loop());
  }

  private void save(byte[] note) {
    saved = note;
    try {
      SmallFile.replace(file, note);
    } catch (UncheckedIOException e) {
      LOG.warn("the hidden patterns could not be noted in {}: {}", file, e.getMessage());
    }
  }

  private static byte[] read(Path file) {
    try {
      return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    } catch (IOException e) {
      LOG.warn("the hidden patterns in {} could not be read: {}", file, e.getMessage());
      return new byte[0];
    }
  }
}
