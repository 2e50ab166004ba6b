package interisland.node;

import interisland.base.store.Disk;
import interisland.base.udp.Allocation;
import interisland.cluster.folder.DataFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the room that a gateway's next start needs, in a file that it gives up if it starts on a
 * full disk. A gateway must write before it answers: only a new log entry shows that its view is no
 * older than one that it gave before. One thread uses it.
 */
final class StartReserve {
  private static final Logger LOG = LoggerFactory.getLogger(StartReserve.class);

  /** For the small files, the first entries, and what is written between two looks. */
  private static final long MARGIN_BYTES = 3 << 20;

  /** With less than this left over, a gateway has better uses for the room. */
  private static final long SPARE_BYTES = 64 << 20;

  /** Even the margin leaves this much for the running gateway's small writes. */
  private static final long RUNNING_BYTES = 1 << 20;

  /** Growing costs the disk a write, so the reserve grows ahead of the log. */
  private static final long STEP_BYTES = 256 << 10;

  private static final int POLLS_A_LOOK = 10;

  private final Disk disk;
  private final DataFolder data;
  private final Path file;
  private final Executor looker =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("reserve").daemon().factory());
  private Future<?> looking = CompletableFuture.completedFuture(true);
  private long polls;
  private boolean started;

  StartReserve(Disk disk) {
    this.disk = disk;
    data = new DataFolder(disk);
    file = disk.root().resolve("reserve");
  }

  /** Call it before the gateway opens its folder. */
  void releaseIfShort() throws IOException {
    if (Files.exists(file) && disk.freeBytes() < Math.max(file.toFile().length(), needed())) {
      LOG.warn("the disk is full, so the gateway starts on its reserve");
      Files.delete(file);
    }
  }

  /**
   * Call it about once a second. It never waits for the disk, whose hang its caller must report.
   *
   * @param hasStarted whether the start is over, and needs no more of the room that it was given
   */
  void poll(boolean hasStarted) {
    if (looking.isDone() && (polls++ % POLLS_A_LOOK == 0 || hasStarted != started)) {
      started = hasStarted;
      looking = CompletableFuture.runAsync(() -> look(hasStarted), looker);
    }
  }

  void look(boolean hasStarted) {
    try {
      long needed = needed();
      long held = file.toFile().length();
      long room = held + disk.freeBytes();
      // What a start has left over would go to whatever filled the disk.
      long least = hasStarted ? Math.min(MARGIN_BYTES, room - RUNNING_BYTES) : 0;
      long wanted = Math.max(least, Math.min(needed, room - SPARE_BYTES));
      if (wanted > held) {
        Allocation.grow(file, wanted + STEP_BYTES);
      } else if (held > needed + SPARE_BYTES) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.truncate(needed + STEP_BYTES);
        }
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("cannot reserve room for the next start", e);
    }
  }

  /** What a start would need now, or what is held if the folder cannot be listed. */
  private long needed() {
    try {
      // A store's recent writes are copied, and then written again as a table.
      return MARGIN_BYTES + 2 * data.recentBytes() + data.recentValueBytes();
    } catch (UncheckedIOException _) {
      return file.toFile().length();
    }
  }
}
