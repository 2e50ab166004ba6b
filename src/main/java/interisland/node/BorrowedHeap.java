package interisland.node;

import interisland.base.heap.HeapBudget;
import interisland.base.store.DiskRoom;
import interisland.base.udp.Exec;
import interisland.cluster.folder.PinnedCheckpoint;
import interisland.node.config.NodeConfig;
import interisland.node.convert.Launcher;
import interisland.node.gateway.Gateway;
import interisland.zone.NameRoom;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a small gateway past the log entries that its island took while every gateway had a larger
 * heap. If it runs out of heap before the island knows its {@link NameRoom}, its next start borrows
 * a large heap from the disk. That run catches up, makes a checkpoint, and starts the gateway anew.
 * See journal/large-names.md. One thread uses it.
 */
final class BorrowedHeap {
  /** {@code bin/interisland} has Java make the file that this names when it runs out of heap. */
  private static final String NOTE = "INTERISLAND_HEAP_NOTE";

  /** For {@code bin/interisland}: the usual heap's size, the borrowed one's, and its folder. */
  private static final String LOAN = "INTERISLAND_HEAP_LOAN";

  /** Enough for any name. */
  private static final long MOST_BYTES = 1 << 30;

  private static final Logger LOG = LoggerFactory.getLogger(BorrowedHeap.class);

  private final NodeConfig config;
  private boolean atRisk = !NameRoom.OWN.equals(NameRoom.ANY);
  private @Nullable CompletableFuture<?> checkpoint;

  BorrowedHeap(NodeConfig config) {
    this.config = config;
  }

  /** Call it before the gateway opens its folder. It does not return if a heap is borrowed. */
  void borrowIfNeeded() throws IOException {
    Path folder = config.data().toAbsolutePath();
    Path note = folder.resolve("out-of-heap");
    // The note goes first, so that a loan that fails is followed by an ordinary start.
    if (Files.deleteIfExists(note) && atRisk) {
      long own = HeapBudget.PROCESS.heapBytes();
      long bytes = loanBytes(own, folder.toFile().getUsableSpace());
      if (bytes > own) {
        LOG.warn("the last start ran out of heap, so this one borrows {} MiB of disk", bytes >> 20);
        Exec.export(LOAN, own + " " + bytes + " " + folder);
        restart();
      }
    }
    if (atRisk) {
      Exec.export(NOTE, note.toString());
    }
  }

  /** Half of the free disk stays for the checkpoint, unless too little would then be lent. */
  static long loanBytes(long own, long free) {
    long least = Math.min(own + own / 4, free - DiskRoom.LEAST_BYTES);
    return Math.min(MOST_BYTES, Math.max(free / 2, least));
  }

  /** Call it about once a second. It does not return once a borrowed heap has done its work. */
  void poll(Gateway gateway) throws IOException {
    if (!atRisk
        || !gateway.cluster().joined().isDone()
        || gateway.island().ledger().nameRoom().bytes() > NameRoom.OWN.bytes()) {
      return;
    }
    if (HeapBudget.PROCESS.heapBytes() == Runtime.getRuntime().maxMemory()) {
      atRisk = false;
      Exec.export(NOTE, "");
    } else if (checkpoint == null || checkpoint.isCompletedExceptionally()) {
      checkpoint = gateway.cluster().pinCheckpoint().thenAccept(PinnedCheckpoint::close);
    } else if (checkpoint.state() == Future.State.SUCCESS) {
      LOG.info("caught up, so the gateway starts again with its usual heap");
      restart();
    }
  }

  private void restart() throws IOException {
    Launcher.NEWEST.handOver("node", config.file().toString());
  }
}
