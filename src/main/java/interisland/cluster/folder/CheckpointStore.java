package interisland.cluster.folder;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.base.store.DiskRoom;
import interisland.base.store.Folders;
import interisland.cluster.log.Environment;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable checkpoints: the newest, and older ones while they are pinned. A member that its
 * peers could not refill keeps the one before the newest as a spare. It also says how much of the
 * log they allow to be dropped. The raft loop owns it.
 */
public final class CheckpointStore {
  /** The entries from one checkpoint up to a position. */
  private record Stretch(long end, long logBytes) {}

  private record Waiter(long position, CompletableFuture<PinnedCheckpoint> future) {}

  /** Clients are refused below this, plus room for two checkpoints and any second copy of one. */
  private static final int SLOW_PEER_FACTOR = 8;

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointStore.class);

  private final DataFolder data;
  private final Environment environment;
  private final List<Checkpoint> pins = new ArrayList<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private final Deque<Stretch> stretches = new ArrayDeque<>();
  private @Nullable Checkpoint newest;
  private boolean spareAllowed = true;

  public CheckpointStore(DataFolder data, Environment environment) {
    this.data = data;
    this.environment = environment;
  }

  public long position() {
    return newest == null ? 0 : newest.position();
  }

  /** The newest checkpoint's format. There must be one. */
  public int format() {
    return requireNonNull(newest).format();
  }

  public long bytesToWrite() {
    return newest == null ? 0 : newest.manifest().bytesToWrite();
  }

  /** Whether checkpoints need {@link Twins}. */
  public boolean areCopied() {
    return newest != null && !newest.manifest().mark().canRefill();
  }

  /** The free space below which the disk is nearly full. */
  public long reserveBytes() {
    return DiskRoom.LEAST_AMPLE_BYTES + 2 * bytesToWrite() + (areCopied() ? bytes() : 0);
  }

  public long bytes() {
    return newest == null ? 0 : newest.manifest().bytes();
  }

  /** The spare goes while the disk is short of room. The {@link Twins} never do. */
  public void allowSpare(boolean allowed) {
    if (spareAllowed != allowed) {
      spareAllowed = allowed;
      sweep();
    }
  }

  /** Starts over from what a start found on disk. */
  public void reset(Checkpoint found) {
    stretches.clear();
    add(found, 0);
  }

  public void add(Checkpoint published, long logBytes) {
    newest = published;
    stretches.add(new Stretch(published.position(), logBytes));
    List<Waiter> due =
        waiters.stream().filter(waiter -> waiter.position() <= published.position()).toList();
    waiters.removeAll(due);
    due.forEach(waiter -> waiter.future().complete(pin(published)));
    environment.background().execute(() -> data.twins().keepOnly(published.manifest()));
    sweep();
  }

  /** Pins the newest checkpoint, once that is at or past a position. */
  public CompletableFuture<PinnedCheckpoint> pinAtLeast(long position) {
    if (newest != null && newest.position() >= position) {
      return CompletableFuture.completedFuture(pin(newest));
    }
    Waiter waiter = new Waiter(position, new CompletableFuture<>());
    waiters.add(waiter);
    return waiter.future();
  }

  public void failWaiters(Refusal why) {
    List<Waiter> all = List.copyOf(waiters);
    waiters.clear();
    all.forEach(waiter -> waiter.future().completeExceptionally(why));
  }

  /**
   * The position through which the log may go. About {@code keptBytes} stay below the newest
   * checkpoint, and some times more while a peer needs the entries after {@code needed}.
   */
  public long droppable(long keptBytes, long needed) {
    while (stretches.size() > 1 + spares()) {
      List<Stretch> kept = stretches.stream().skip(1).toList();
      long limit = kept.getFirst().end() > needed ? keptBytes * SLOW_PEER_FACTOR : keptBytes;
      if (kept.stream().mapToLong(Stretch::logBytes).sum() <= limit) {
        break;
      }
      stretches.removeFirst();
    }
    return pins.stream()
        .mapToLong(Checkpoint::position)
        .reduce(stretches.getFirst().end(), Math::min);
  }

  public PinnedCheckpoint pin(Checkpoint checkpoint) {
    pins.add(checkpoint);
    return new PinnedCheckpoint(
        checkpoint,
        () ->
            environment
                .raft()
                .execute(
                    () -> {
                      pins.remove(checkpoint);
                      sweep();
                    }));
  }

  private int spares() {
    return spareAllowed && areCopied() ? 1 : 0;
  }

  private void sweep() {
    Checkpoint kept = newest;
    if (kept == null) {
      return;
    }
    try {
      List<Path> older =
          data.checkpoints().stream().filter(each -> each.compareTo(kept.folder()) < 0).toList();
      for (Path folder : older.subList(0, Math.max(0, older.size() - spares()))) {
        if (pins.stream().noneMatch(pin -> pin.folder().equals(folder))) {
          discard(folder);
        }
      }
    } catch (UncheckedIOException e) {
      LOG.warn("an old checkpoint could not be removed: {}", e.getMessage());
    }
  }

  private void discard(Path folder) {
    Path bin = data.newScratch("old");
    Folders.move(folder, bin.resolve("checkpoint"));
    data.discard(bin, environment.background());
  }
}
