package interisland.cluster.folder;

import interisland.base.codec.MalformedException;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.base.store.Store;
import interisland.base.store.UnwritableException;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Member;
import interisland.cluster.log.SideJournal;
import interisland.cluster.log.Stamp;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The layout of a gateway's data folder, and each step that changes it, safe against a crash. */
public final class DataFolder {
  /** A log and the checkpoint that it follows. */
  public record Contents(LogStore log, Checkpoint checkpoint) {}

  /** The name of the stamp until the first start. */
  public static final long FOUNDING_STAMP = 0;

  private static final String CHECKPOINTS = "checkpoints";
  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

  private final Disk disk;
  private final Path log;

  /** A complete log that is about to take the place of the other. */
  private final Path nextLog;

  private final Path checkpoints;
  private final Path scratch;
  private final Path unchecked;
  private final Path copied;
  private final Twins twins;
  private final LogTwin logTwin;
  private final Replacement replacement;
  private final AtomicLong scratchNames = new AtomicLong();

  public DataFolder(Disk disk) {
    this.disk = disk;
    log = disk.root().resolve("log");
    nextLog = disk.root().resolve("next-log");
    checkpoints = disk.root().resolve(CHECKPOINTS);
    scratch = scratchIn(disk.root());
    unchecked = disk.root().resolve("unchecked");
    copied = disk.root().resolve("copied");
    twins = new Twins(disk, scratch);
    logTwin = new LogTwin(disk, log, () -> newScratch("log"));
    replacement =
        new Replacement(
            disk,
            List.of(log, logTwin.folder(), checkpoints),
            List.of(Stamp.folder(disk), Enrolment.folder(disk)),
            List.of(effects(), SideJournal.mark(disk), unchecked, twins.folder(), announced()));
  }

  /** The folder of a node that is not running. */
  public static DataFolder ofStopped(Disk disk) {
    DataFolder data = new DataFolder(disk);
    data.finishReplacing();
    return data;
  }

  /** Call it before the contents are read, in case {@link #begin} was interrupted. */
  public void finishReplacing() {
    replacement.finish();
  }

  public Path effects() {
    return disk.root().resolve("effects");
  }

  /**
   * Names the founding that is under way, and goes in the step that makes any new contents count.
   */
  public Path announced() {
    return disk.root().resolve("founding");
  }

  public Twins twins() {
    return twins;
  }

  public LogTwin logTwin() {
    return logTwin;
  }

  public Disk disk() {
    return disk;
  }

  public boolean isEmpty() {
    return Folders.list(checkpoints).isEmpty() && Folders.list(log).isEmpty();
  }

  /**
   * The size of the stores' write-ahead files, which a start writes again. A checkpoint's count
   * twice, as they are packed more tightly than the table that is made of them. Where they are
   * packed far more tightly still, that table is small enough for the reserve's margin.
   */
  public long recentBytes() {
    return writeAheadBytes(Stream.of(log, logTwin.folder()))
        + 2 * writeAheadBytes(checkpoints().stream().map(each -> each.resolve(Checkpoint.STORE)));
  }

  private static long writeAheadBytes(Stream<Path> stores) {
    return stores
        .flatMap(store -> Folders.list(store).stream())
        .filter(file -> file.toString().endsWith(".log"))
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  /**
   * The size of the values filed since the newest checkpoint. A start files them again, while the
   * effects still hold these.
   */
  public long recentValueBytes() {
    List<Path> all = checkpoints();
    return all.isEmpty()
        ? 0
        : Folders.list(scratch).stream()
            .flatMap(store -> Folders.list(store).stream())
            .filter(Disk::isValueFile)
            .filter(
                file ->
                    !Files.exists(
                        all.getLast().resolve(Checkpoint.STORE).resolve(file.getFileName())))
            .mapToLong(file -> file.toFile().length())
            .sum();
  }

  public void checkWritable() {
    List.of(log, logTwin.folder(), checkpoints, Stamp.folder(disk)).forEach(this::checkPermitted);
    Path probe = Folders.create(scratch).resolve("probe");
    try {
      disk.sync(Files.write(probe, new byte[64 << 10]));
    } catch (IOException e) {
      throw new UncheckedIOException(disk.root() + ": " + e.getMessage(), e);
    } finally {
      Folders.delete(probe);
    }
  }

  private void checkPermitted(Path path) {
    boolean folder = Files.isDirectory(path);
    boolean written = folder || path.startsWith(log) || path.startsWith(logTwin.folder());
    boolean permitted = Files.isReadable(path) && (Files.isWritable(path) || !written);
    if (!permitted && Files.exists(path)) {
      throw new UncheckedIOException(
          path + ": permission denied; give it to the node's user",
          new AccessDeniedException(path.toString()));
    }
    if (folder) {
      Folders.list(path).forEach(this::checkPermitted);
    }
  }

  /** Makes all that the folder holds durable, which a copy of its files need not be. */
  public void syncAll() {
    // A file system's own lost+found may be closed to the node's user, and closing the lock's file
    // would release the lock.
    Folders.list(disk.root()).stream()
        .filter(entry -> Files.isReadable(entry) && !entry.endsWith("lock"))
        .forEach(this::syncAll);
    disk.sync(disk.root());
  }

  private void syncAll(Path path) {
    Folders.list(path).forEach(this::syncAll);
    disk.sync(path);
  }

  /** Where a peer's checkpoint is copied to. A start keeps it, so that the copy can go on. */
  public Path incoming() {
    return scratch.resolve("incoming-checkpoint");
  }

  /** The room that {@link #incoming} takes, which the next copy uses or frees. */
  public long incomingBytes() {
    try (Stream<Path> all = Files.walk(incoming())) {
      long bytes = 0;
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        bytes += Files.size(file);
      }
      return bytes;
    } catch (IOException _) {
      return 0;
    }
  }

  /** Where a data folder has the files that last until the next start at most. */
  public static Path scratchIn(Path root) {
    return root.resolve("scratch");
  }

  /** Removes what an earlier process left unfinished. */
  public void clearScratch() {
    Folders.delete(scratch);
  }

  public void clearScratchBut(Path kept) {
    Folders.list(scratch).stream().filter(path -> !path.equals(kept)).forEach(Folders::delete);
  }

  /** A new folder, which lasts until the next start at most. Any thread may call. */
  public Path newScratch(String purpose) {
    Path folder;
    do {
      // In a salvage, an earlier program may have left its result under the same name.
      folder = scratch.resolve(purpose + "-" + scratchNames.incrementAndGet());
    } while (Files.exists(folder));
    return Folders.create(folder);
  }

  /** As {@link #discard}, for what is left of a copy. The next may begin at once. */
  public void discardIncoming(Executor background) {
    if (Files.exists(incoming())) {
      Path bin = newScratch("old");
      Folders.move(incoming(), bin.resolve("checkpoint"));
      discard(bin, background);
    }
  }

  /** Deletes a scratch folder in the background, or else leaves it to the next start. */
  public void discard(Path folder, Executor background) {
    background.execute(
        () -> {
          try {
            Folders.delete(folder);
          } catch (UncheckedIOException e) {
            LOG.warn("could not delete {}: {}", folder, e.getMessage());
          }
        });
  }

  /** Oldest first. */
  public List<Path> checkpoints() {
    return checkpointsOf(disk.root());
  }

  /** The format of a folder's newest checkpoint, if that can be read. It takes no lock. */
  public static Optional<Integer> formatOf(Path root) {
    try {
      return checkpointsOf(root).reversed().stream()
          .findFirst()
          .map(Checkpoint::read)
          .map(Checkpoint::format);
    } catch (MalformedException | UncheckedIOException _) {
      return Optional.empty();
    }
  }

  private static List<Path> checkpointsOf(Path root) {
    return Folders.list(root.resolve(CHECKPOINTS)).stream()
        .filter(path -> String.valueOf(path.getFileName()).matches("\\d{19}"))
        .toList();
  }

  public Checkpoint newestCheckpoint() {
    List<Path> all = checkpoints();
    if (all.isEmpty()) {
      throw new MalformedException("there is no checkpoint in " + checkpoints);
    }
    return Checkpoint.read(all.getLast());
  }

  /** Checks the contents for damage, but not whether they are the latest. */
  public Contents open() {
    Checkpoint checkpoint = newestCheckpoint().verified();
    checked();
    return open(checkpoint);
  }

  /**
   * Leaves the large files to be checked as they are read, and by a later {@link
   * Checkpoint#verified}, unless the last run ended before that had been {@link #checked}.
   */
  public Contents openQuickly() {
    if (Files.exists(unchecked)) {
      return open();
    }
    UnwritableException.during(() -> Folders.create(unchecked));
    return open(newestCheckpoint().glanced());
  }

  public void checked() {
    Folders.delete(unchecked);
  }

  /** See {@link Provenance}. */
  public boolean isMarkedAsCopy() {
    return Files.exists(copied);
  }

  public boolean isStoreMarkedAsCopy() {
    return Files.exists(copied.resolve(Checkpoint.STORE));
  }

  public void markAsCopy(boolean storeToo) {
    if (!isMarkedAsCopy() || storeToo != isStoreMarkedAsCopy()) {
      Path store = Folders.create(copied).resolve(Checkpoint.STORE);
      if (storeToo) {
        Folders.create(store);
      } else {
        Folders.delete(store);
      }
      disk.sync(copied);
      disk.sync(disk.root());
    }
  }

  public void unmarkAsCopy() {
    Folders.delete(copied);
  }

  /**
   * Copies what the node still needs of its log into new files. Damage among the older entries,
   * which nothing but the store's own compaction reads, is left behind. The twin may have such
   * damage too, so it is to be made again. If the copy fails, both stay as they are.
   */
  public Contents withLogRewritten(Contents old) {
    Mark mark = old.checkpoint().manifest().mark();
    try (LogStore from = old.log()) {
      var _ =
          writeNextLog(
              to -> {
                from.copyAfter(mark.position(), mark.term(), to);
                return true;
              });
      logTwin.discard();
    } catch (UncheckedIOException e) {
      LOG.warn("could not rewrite the log: {}", e.getMessage());
    }
    return open(old.checkpoint());
  }

  /** Has {@link LoneLog} mend the log, and says if it did. Otherwise the log stays as it is. */
  public boolean mendLog() {
    try {
      Checkpoint newest = newestCheckpoint();
      boolean mended =
          newest.manifest().mark().voters().size() == 1
              && writeNextLog(to -> LoneLog.copy(this, log, newest, to));
      if (mended) {
        LOG.warn("old entries of {} were damaged, and are left behind", log);
      }
      return mended;
    } catch (UnwritableException e) {
      throw e;
    } catch (MalformedException | UncheckedIOException _) {
      return false;
    }
  }

  private boolean writeNextLog(Predicate<Store> writer) {
    Path copy = newScratch("log");
    try {
      try (Store to = disk.open(copy)) {
        if (!writer.test(to)) {
          return false;
        }
      }
      Folders.move(copy, nextLog);
      disk.sync(disk.root());
      return true;
    } finally {
      Folders.delete(copy);
    }
  }

  private void takeNextLog() {
    if (Files.exists(nextLog)) {
      Folders.delete(log);
      Folders.move(nextLog, log);
      disk.sync(disk.root());
    }
  }

  /**
   * The log after a position, as far as it can be read in either copy, however damaged.
   *
   * @param afterGap hears the position of each entry that was the first after lost writes
   */
  public LogStore remainsOfLog(long after, LongConsumer afterGap) {
    Function<Path, Store> gather =
        copy ->
            disk.gatherRemains(
                copy,
                LogStore.entryKey(after + 1),
                newScratch("log"),
                key -> afterGap.accept(LogStore.positionOf(key)));
    LogStore remains = new LogStore(gather.apply(log));
    if (logTwin.exists()) {
      try (LogStore second = new LogStore(gather.apply(logTwin.folder()))) {
        second.scanFrom(
            after + 1,
            entry -> {
              if (remains.termAt(entry.position()) < entry.term()) {
                remains.append(entry);
              }
              return true;
            });
      }
    }
    return remains;
  }

  /** The newest checkpoint, with the second copy of its manifest if its own cannot be read. */
  public Checkpoint newestByEitherManifest() {
    try {
      return newestCheckpoint();
    } catch (MalformedException | UncheckedIOException e) {
      List<Path> all = checkpoints();
      if (all.isEmpty()) {
        throw e;
      }
      return new Checkpoint(
          all.getLast(), twins.manifest(position(all.getLast())).orElseThrow(() -> e));
    }
  }

  /** Mends one thing that keeps the folder from opening, if it can, and says whether it did. */
  public boolean mend() {
    return mendCheckpoint() || dropDamagedCheckpoint() || mendLog();
  }

  /** Has {@link Twins} mend the newest checkpoint's damaged files, and says if it did. */
  private boolean mendCheckpoint() {
    Checkpoint newest;
    try {
      newest = newestByEitherManifest();
    } catch (MalformedException | UncheckedIOException _) {
      return false;
    }
    boolean mended = twins.mend(newest);
    if (!newest.hasItsManifest() && newest.isSound(disk)) {
      LOG.warn("the manifest of {} was damaged, and its copy takes its place", newest.folder());
      newest.adopt(disk);
      return newest.hasItsManifest();
    }
    return mended;
  }

  private static long position(Path checkpoint) {
    return Long.parseLong(String.valueOf(checkpoint.getFileName()));
  }

  /**
   * The checkpoint before the newest, if the newest is damaged, and if that one and the log can
   * make it again.
   */
  public Optional<Checkpoint> standIn() {
    List<Path> all = checkpoints();
    if (all.size() < 2 || isSound(all.getLast()) || !isSound(all.get(all.size() - 2))) {
      return Optional.empty();
    }
    Checkpoint spare = Checkpoint.read(all.get(all.size() - 2));
    Path working = newScratch("log");
    try (LogStore entries = openApart(spare, working).log()) {
      long newest = position(all.getLast());
      return entries.lastAtOpening() < newest ? Optional.empty() : Optional.of(spare);
    } catch (UnwritableException e) {
      throw e;
    } catch (MalformedException | UncheckedIOException _) {
      return Optional.empty();
    } finally {
      Folders.delete(working);
    }
  }

  /** Deletes the newest checkpoint if it has a {@link #standIn}. Returns whether it did. */
  private boolean dropDamagedCheckpoint() {
    if (standIn().isEmpty()) {
      return false;
    }
    Path damaged = checkpoints().getLast();
    LOG.warn("{} is damaged; going back to the checkpoint before it", damaged);
    Path bin = newScratch("damaged");
    Folders.move(damaged, bin.resolve("checkpoint"));
    disk.sync(checkpoints);
    Folders.delete(bin);
    return true;
  }

  private boolean isSound(Path checkpoint) {
    try {
      return Checkpoint.read(checkpoint).isSound(disk);
    } catch (UnwritableException e) {
      throw e;
    } catch (MalformedException | UncheckedIOException _) {
      return false;
    }
  }

  /** Opens the log that follows a checkpoint. Its {@link LogTwin} replaces it if that is better. */
  public Contents open(Checkpoint checkpoint) {
    return openEither(
        checkpoint,
        disk::open,
        twin -> {
          try (twin) {
            twin.store().sync();
          }
          LOG.warn("{} was damaged or cut short, and its second copy takes its place", log);
          UnwritableException.during(
              () -> {
                Folders.move(logTwin.folder(), nextLog);
                disk.sync(disk.root());
                takeNextLog();
              });
          return load(disk.open(log), checkpoint);
        });
  }

  /** As {@link #open(Checkpoint)}, for a reader. See {@link Disk#openApart}. */
  public Contents openApart(Checkpoint checkpoint, Path working) {
    return openEither(
        checkpoint,
        copy -> disk.openApart(copy, Folders.create(working.resolve(copy.getFileName()))),
        twin -> twin);
  }

  /** {@code standIn} makes the log of a twin that is better than the first copy. */
  private Contents openEither(
      Checkpoint checkpoint, Function<Path, Store> opener, UnaryOperator<LogStore> standIn) {
    UnwritableException.during(this::takeNextLog);
    Mark mark = checkpoint.manifest().mark();
    LogStore first;
    try {
      first = load(opener.apply(log), checkpoint);
    } catch (UnwritableException e) {
      throw e;
    } catch (MalformedException | UncheckedIOException e) {
      LogStore twin = logTwin.openIfBetter(null, mark, opener);
      if (twin == null) {
        throw e;
      }
      return new Contents(standIn.apply(twin), checkpoint);
    }
    LogStore twin;
    try {
      twin = logTwin.openIfBetter(first, mark, opener);
    } catch (RuntimeException e) {
      first.close();
      throw e;
    }
    if (twin == null) {
      return new Contents(first, checkpoint);
    }
    first.close();
    return new Contents(standIn.apply(twin), checkpoint);
  }

  private static LogStore load(Store store, Checkpoint checkpoint) {
    LogStore opened = new LogStore(store);
    try {
      opened.load(checkpoint.manifest().mark());
      return opened;
    } catch (RuntimeException e) {
      opened.close();
      throw e;
    }
  }

  /** Moves a sealed checkpoint from scratch into its place. */
  public Checkpoint publish(Checkpoint sealed) {
    return new Checkpoint(moveInto(checkpoints, sealed), sealed.manifest());
  }

  private Path moveInto(Path shelf, Checkpoint sealed) {
    Path target =
        Folders.create(shelf).resolve(String.format(Locale.ROOT, "%019d", sealed.position()));
    Folders.move(sealed.folder(), target);
    disk.sync(shelf);
    return target;
  }

  /**
   * Sets aside what the folder holds, and starts it anew from a founding's sealed checkpoint. If
   * that was {@link #announced}, the new log awaits every member.
   */
  public Checkpoint begin(Checkpoint sealed) {
    boolean awaitsAll = Files.exists(announced());
    Checkpoint first =
        replace(
            sealed,
            Incarnation.first(sealed.position(), FOUNDING_STAMP),
            null,
            fresh -> fresh.setAwaitsAll(awaitsAll));
    twins.scrub(first);
    return first;
  }

  /**
   * Starts the folder anew from a peer's checkpoint, which holds all that this node ever
   * acknowledged.
   *
   * @param knowledge writes into the new log what must outlast the old one
   */
  public void refill(
      Checkpoint sealed, Incarnation name, Member self, Consumer<LogStore> knowledge) {
    var _ = replace(sealed, name, self, knowledge);
  }

  private Checkpoint replace(
      Checkpoint sealed,
      Incarnation name,
      @Nullable Member refilled,
      Consumer<LogStore> knowledge) {
    boolean refill = refilled != null;
    takeNextLog();
    Path draft = newScratch("next");
    Path first = moveInto(Replacement.within(draft, checkpoints), sealed);
    try (LogStore fresh = new LogStore(disk.open(Replacement.within(draft, log)))) {
      fresh.begin(sealed.manifest().mark(), name);
      knowledge.accept(fresh);
      fresh.setStamp(
          Stamp.create(disk, Replacement.within(draft, Stamp.folder(disk)), name.nonce()));
      fresh.sync();
    }
    Folders.create(Replacement.within(draft, logTwin.folder()));
    Folders.create(Replacement.within(draft, Enrolment.folder(disk)));
    if (refilled != null) {
      Enrolment.record(disk, draft, refilled);
    }
    if (isEmpty()) {
      FormatMark.ensure(disk);
    } else {
      replacement.keepOld(draft, refill);
    }
    replacement.commit(draft);
    // Contents of version 0.4 must not get the mark until they have been replaced.
    FormatMark.ensure(disk);
    if (!refill) {
      unmarkAsCopy();
    }
    return new Checkpoint(Replacement.within(checkpoints, first), sealed.manifest());
  }

  /** Sets aside what the folder holds, and leaves it empty. */
  public void clear() {
    Path draft = newScratch("next");
    List.of(log, logTwin.folder(), checkpoints, Enrolment.folder(disk))
        .forEach(part -> Folders.create(Replacement.within(draft, part)));
    replacement.keepOld(draft, false);
    replacement.commit(draft);
  }

  /** Makes the next start, too, refuse to count on the contents, whoever vouches for them. */
  public void distrust() {
    Path refuted = Folders.create(refuted(disk.root()));
    disk.sync(Stamp.folder(disk));
    Stamp.deleteAllBut(disk, refuted);
    disk.sync(Stamp.folder(disk));
    disk.sync(disk.root());
  }

  /** Whether the other members have shown the contents to be old or wrong. */
  public boolean isRefuted() {
    return isRefuted(disk.root());
  }

  public static boolean isRefuted(Path root) {
    return Files.exists(refuted(root));
  }

  private static Path refuted(Path root) {
    return Stamp.folder(root).resolve("refuted");
  }
}
