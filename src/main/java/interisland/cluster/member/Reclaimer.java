package interisland.cluster.member;

import interisland.base.store.DiskRoom;
import interisland.base.store.Reclaiming;
import interisland.base.store.Store;
import interisland.cluster.folder.PinnedCheckpoint;
import interisland.cluster.log.Environment;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives back the space of what has been deleted, once the disk is nearly full. That would otherwise
 * wait for more writes, which a full disk refuses. A pass compacts the state's store, writes a
 * checkpoint so that the last one's links to old tables go, and then compacts the log, which that
 * checkpoint has cut. The raft loop owns it.
 */
final class Reclaimer {
  /** A compaction writes before it frees, and is given up rather than leave less than this. */
  private static final long SPARE_BYTES = DiskRoom.LEAST_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(Reclaimer.class);

  private final Environment environment;
  private final Store state;
  private final Supplier<CompletableFuture<PinnedCheckpoint>> checkpointer;
  private boolean busy;
  private boolean checkpointOwed;
  private long dueNanos;

  Reclaimer(
      Environment environment,
      Store state,
      Supplier<CompletableFuture<PinnedCheckpoint>> checkpointer) {
    this.environment = environment;
    this.state = state;
    this.checkpointer = checkpointer;
    dueNanos = environment.raft().nanos();
  }

  /**
   * Begins a pass, if one is due and there is room for a checkpoint of this size.
   *
   * @param copied whether the checkpoint, and so each new table, needs a second copy
   */
  void tick(Store log, long checkpointBytes, boolean copied) {
    long start = environment.raft().nanos();
    long least = SPARE_BYTES + (copied ? 2 : 1) * checkpointBytes;
    long free = environment.disk().freeBytes();
    if (busy || start - dueNanos < 0 || free < least) {
      return;
    }
    long floor = copied ? least + (free - least) / 2 : least;
    busy = true;
    var _ =
        compact(state, floor)
            .thenComposeAsync(this::checkpoint, environment.raft())
            .thenComposeAsync(_ -> compact(log, SPARE_BYTES), environment.raft())
            .whenCompleteAsync(
                (_, failure) -> {
                  LOG.debug("reclaimed space", failure);
                  dueNanos = Reclaiming.nextNanos(start, environment.raft().nanos());
                  busy = false;
                },
                environment.raft());
  }

  private CompletableFuture<Void> checkpoint(boolean compacted) {
    checkpointOwed |= compacted;
    if (!checkpointOwed) {
      return CompletableFuture.completedFuture(null);
    }
    return checkpointer
        .get()
        .thenAccept(
            pin -> {
              pin.close();
              checkpointOwed = false;
            });
  }

  private CompletableFuture<Boolean> compact(Store store, long floor) {
    return Reclaiming.start(
        store,
        environment.disk(),
        floor,
        environment.background(),
        task -> environment.raft().schedule(Reclaiming.WATCH_MS, task));
  }
}
