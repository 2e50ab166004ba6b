package interisland.consensus;

import interisland.health.Refusal;
import interisland.store.Folders;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable checkpoints: the newest, and older ones while they are pinned. It also says how much
 * of the log they allow to be dropped. The raft loop owns it.
 */
final class CheckpointShelf {
  /** The entries from one checkpoint up to a position. */
  record Stretch(long end, LogCost cost) {}

  private record Waiter(long position, CompletableFuture<PinnedCheckpoint> future) {}

  private static final int SLOW_PEER_FACTOR = 8;

  /** A node that has just started runs code that is not yet compiled, and compiles it. */
  private static final int COLD_SLOWDOWN = 2;

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointShelf.class);

  private final DataFolder data;
  private final Surroundings around;
  private final List<Checkpoint> pins = new ArrayList<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private final Deque<Stretch> stretches = new ArrayDeque<>();
  private @Nullable Checkpoint newest;
  private long expected;

  CheckpointShelf(DataFolder data, Surroundings around) {
    this.data = data;
    this.around = around;
  }

  long position() {
    return newest == null ? 0 : newest.position();
  }

  /** About what another checkpoint would take: the store's tables are shared, the rest is not. */
  long bytesToWrite() {
    return newest == null
        ? 0
        : newest.manifest().files().stream()
            .filter(file -> !file.path().startsWith(Checkpoint.STORE + "/"))
            .mapToLong(Manifest.File::size)
            .sum();
  }

  /**
   * Whether a node that has just started had better fetch a checkpoint than apply the log from a
   * position.
   *
   * @param unsaved what follows the newest checkpoint, if another is to be written first
   */
  boolean isShortcutFrom(long position, @Nullable Stretch unsaved) {
    double nanos = 0;
    long start = Long.MAX_VALUE;
    for (Stretch stretch : Stream.concat(stretches.stream(), Stream.ofNullable(unsaved)).toList()) {
      if (stretch.end() > Math.max(start, position)) {
        double share = (double) (stretch.end() - position) / (stretch.end() - start);
        nanos += Math.min(1, share) * stretch.cost().nanos();
      }
      start = stretch.end();
    }
    return newest != null
        && nanos * COLD_SLOWDOWN > CheckpointFetch.usualNanos(newest.manifest().bytes());
  }

  /** Starts over from what a start found on disk. */
  void reset(Checkpoint found) {
    stretches.clear();
    add(found, LogCost.NONE);
  }

  void add(Checkpoint published, LogCost sinceLast) {
    newest = published;
    stretches.add(new Stretch(published.position(), sinceLast));
    List<Waiter> due =
        waiters.stream().filter(waiter -> waiter.position() <= published.position()).toList();
    waiters.removeAll(due);
    due.forEach(waiter -> waiter.future().complete(pin(published)));
    sweep();
  }

  /** Notes that a checkpoint at or past a position has been asked for. */
  void expect(long position) {
    expected = position;
  }

  /** Pins the newest checkpoint, once any that is expected has come. */
  CompletableFuture<PinnedCheckpoint> pinNewest() {
    return pinAtLeast(expected);
  }

  /** Pins the newest checkpoint, once that is at or past a position. */
  CompletableFuture<PinnedCheckpoint> pinAtLeast(long position) {
    if (newest != null && newest.position() >= position) {
      return CompletableFuture.completedFuture(pin(newest));
    }
    Waiter waiter = new Waiter(position, new CompletableFuture<>());
    waiters.add(waiter);
    return waiter.future();
  }

  void failWaiters(Refusal why) {
    expected = 0;
    List<Waiter> all = List.copyOf(waiters);
    waiters.clear();
    all.forEach(waiter -> waiter.future().completeExceptionally(why));
  }

  /**
   * The position through which the log may go. About {@code keptBytes} stay below the newest
   * checkpoint, and some times more while a peer needs the entries after {@code needed}.
   */
  long droppable(long keptBytes, long needed) {
    while (stretches.size() > 1) {
      List<Stretch> kept = stretches.stream().skip(1).toList();
      long limit = kept.getFirst().end() > needed ? keptBytes * SLOW_PEER_FACTOR : keptBytes;
      if (kept.stream().mapToLong(stretch -> stretch.cost().bytes()).sum() <= limit) {
        break;
      }
      stretches.removeFirst();
    }
    return pins.stream()
        .mapToLong(Checkpoint::position)
        .reduce(stretches.getFirst().end(), Math::min);
  }

  PinnedCheckpoint pin(Checkpoint checkpoint) {
    pins.add(checkpoint);
    return new PinnedCheckpoint(
        checkpoint,
        () ->
            around
                .raft()
                .execute(
                    () -> {
                      pins.remove(checkpoint);
                      sweep();
                    }));
  }

  private void sweep() {
    try {
      for (Path folder : data.checkpoints()) {
        if (newest != null
            && folder.compareTo(newest.folder()) < 0
            && pins.stream().noneMatch(pin -> pin.folder().equals(folder))) {
          Path bin = data.newScratch("old");
          Folders.move(folder, bin.resolve("checkpoint"));
          data.discard(bin, around.background());
        }
      }
    } catch (UncheckedIOException e) {
      LOG.warn("an old checkpoint could not be removed: {}", e.getMessage());
    }
  }
}
