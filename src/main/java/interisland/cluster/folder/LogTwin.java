package interisland.cluster.folder;

import interisland.base.codec.MalformedException;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.base.store.Store;
import interisland.base.store.UnwritableException;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The second copy of the log of an island's only voter, whose latest entries no peer has. It is a
 * whole log from the newest checkpoint on, and is synced with the first, so either can be the log.
 * The raft loop owns it.
 */
public final class LogTwin {
  private static final Logger LOG = LoggerFactory.getLogger(LogTwin.class);

  private final Disk disk;
  private final Path first;
  private final Path folder;
  private final Supplier<Path> scratch;

  LogTwin(Disk disk, Path first, Supplier<Path> scratch) {
    this.first = first;
    this.disk = disk;
    this.scratch = scratch;
    folder = disk.root().resolve("log-twin");
  }

  public Path folder() {
    return folder;
  }

  public boolean exists() {
    return !Folders.list(folder).isEmpty();
  }

  /**
   * From now on, gives a trusted log a twin whenever its node may commit entries alone.
   *
   * @param covered gives the position of the newest checkpoint
   */
  public void keep(LogStore log, Member self, Mark checkpoint, LongSupplier covered) {
    LogStore twin = load(checkpoint, disk::open);
    if (twin != null && twin.equalsAtOpening(log)) {
      log.store().mirrorIn(twin.store(), disk);
    } else {
      if (twin != null) {
        twin.close();
      }
      discard();
    }
    log.watchVoters(
        lists -> {
          boolean wanted = lists.contains(List.of(self));
          if (wanted && !log.store().isMirrored()) {
            make(log, covered.getAsLong());
          } else if (!wanted && log.store().isMirrored()) {
            log.store().endMirror();
            discard();
          }
        });
  }

  /**
   * Makes the twin again if its files have been deleted under the running node.
   *
   * @throws UncheckedIOException if the first copy's have. Opening the folder again mends that
   */
  public void check(LogStore log, long covered) {
    if (!log.store().isMirrored()) {
      return;
    }
    // With the stamps gone too nothing could be opened again, and the node can still be backed up.
    if (!disk.holdsStore(folder) && (disk.holdsStore(first) || log.stamp().exists(disk))) {
      LOG.warn("files of {} have been deleted, so it is made again", folder);
      log.store().endMirror();
      make(log, covered);
    }
    if (!disk.holdsStore(first) && disk.holdsStore(folder)) {
      throw new UncheckedIOException(new IOException("files of " + first + " have been deleted"));
    }
  }

  private void make(LogStore log, long covered) {
    Path draft = scratch.get();
    try {
      try (Store copy = disk.open(draft)) {
        log.copyAfter(covered, log.termAt(covered), copy);
      }
      Folders.delete(folder);
      Folders.move(draft, folder);
      disk.sync(disk.root());
    } finally {
      Folders.delete(draft);
    }
    log.store().mirrorIn(disk.open(folder), disk);
  }

  /** The twin is gone in one step, so that no part of it can pass for the whole. */
  void discard() {
    if (exists()) {
      Path bin = scratch.get();
      Folders.move(folder, bin.resolve("twin"));
      disk.sync(disk.root());
      Folders.delete(bin);
    }
  }

  /**
   * Opens the twin if it is sound and current, and the first copy is not. After a power cut, damage
   * near the end of that copy can pass for a torn write, which only its length or its stamp shows.
   *
   * @param first null if it is damaged
   */
  @Nullable LogStore openIfBetter(
      @Nullable LogStore first, Mark checkpoint, Function<Path, Store> opener) {
    LogStore twin = load(checkpoint, opener);
    if (twin == null
        || first == null
        || !first.stamp().exists(disk)
        || (twin.lastAtOpening() > first.lastAtOpening() && first.latestVoters().size() == 1)) {
      return twin;
    }
    twin.close();
    return null;
  }

  /** Null if the twin is missing or damaged, or if the log has gone on without it. */
  private @Nullable LogStore load(Mark checkpoint, Function<Path, Store> opener) {
    if (!exists()) {
      return null;
    }
    LogStore twin = null;
    boolean current = false;
    try {
      twin = new LogStore(opener.apply(folder));
      twin.follow(checkpoint);
      current = twin.stamp().exists(disk);
    } catch (UnwritableException e) {
      throw e;
    } catch (MalformedException | UncheckedIOException _) {
      // The next start on the first copy makes it again.
    } finally {
      if (twin != null && !current) {
        twin.close();
      }
    }
    return current ? twin : null;
  }
}
