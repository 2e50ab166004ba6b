package interisland.cluster.folder;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.MalformedException;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A compressed second copy of each file of the newest checkpoint, for a member that its peers could
 * not refill. Checkpoints and the running store share their large files by links, so one bad sector
 * would otherwise spoil them all. A checkpoint counts, and the log is cut, only once it has its
 * copies. Any thread may call.
 */
public final class Twins {
  /** Copies never take the last of the disk, which the log needs. */
  private static final long LEFT_FREE_BYTES = 32 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Twins.class);

  private final Disk disk;
  private final Path folder;
  private final Path scratch;

  /** The checkpoint that was copied last in this run. It may be about to count. */
  private @Nullable Manifest newest;

  Twins(Disk disk, Path scratch) {
    this.scratch = scratch;
    this.disk = disk;
    folder = disk.root().resolve("twins");
  }

  Path folder() {
    return folder;
  }

  /**
   * Copies a new checkpoint's new files.
   *
   * @throws UncheckedIOException if it cannot copy them all. It then keeps none of them
   */
  public synchronized void add(Checkpoint next) {
    complete(next);
    newest = next.manifest();
  }

  /** Deletes all but the copies of the checkpoint that counts, unless a later one is on its way. */
  synchronized void keepOnly(Manifest counting) {
    if (newest != null && !newest.equals(counting)) {
      return;
    }
    Set<Path> needed = places(counting).collect(Collectors.toSet());
    try {
      Folders.list(folder).stream().filter(twin -> !needed.contains(twin)).forEach(Folders::delete);
    } catch (UncheckedIOException e) {
      LOG.warn("old second copies could not be removed: {}", e.getMessage());
    }
  }

  /** Whether the checkpoint has all the copies that it needs, sound or not. */
  public boolean cover(Checkpoint checkpoint) {
    return places(checkpoint.manifest()).allMatch(Files::exists);
  }

  /** Reads the copies of a sound checkpoint, and makes again those that are damaged or missing. */
  public synchronized void scrub(Checkpoint checkpoint) {
    Manifest manifest = checkpoint.manifest();
    try {
      manifest.files().stream()
          .filter(file -> !hasSoundTwin(file))
          .forEach(file -> Folders.delete(twin(file)));
      complete(checkpoint);
    } catch (UncheckedIOException e) {
      LOG.warn("the checkpoint has no second copy: {}", e.getMessage());
    }
  }

  public boolean haveRoomFor(long bytes) {
    return disk.freeBytes() - bytes >= LEFT_FREE_BYTES;
  }

  private void complete(Checkpoint checkpoint) {
    Manifest manifest = checkpoint.manifest();
    if (manifest.mark().canRefill()) {
      return;
    }
    List<Manifest.File> missing =
        manifest.files().stream().filter(file -> !Files.exists(twin(file))).toList();
    long bytes = missing.stream().mapToLong(Manifest.File::size).sum();
    try {
      if (bytes > 0 && !haveRoomFor(bytes)) {
        throw new IOException("there is no room for second copies of " + (bytes >> 20) + " MiB");
      }
      for (Manifest.File file : missing) {
        if (!makeTwin(file, checkpoint.folder().resolve(file.path()))) {
          throw new IOException("the second copy of " + file.path() + " came out damaged");
        }
      }
      if (!manifest(manifest.position()).equals(Optional.of(manifest))) {
        Path draft = Files.write(Folders.create(scratch).resolve("twin"), manifest.encode());
        place(draft, manifestTwin(manifest.position()));
      }
      disk.sync(disk.root());
    } catch (IOException | UncheckedIOException e) {
      missing.forEach(file -> Folders.delete(twin(file)));
      throw new UncheckedIOException(e.getMessage(), new IOException(e));
    }
  }

  /** The copy of the manifest of the checkpoint at this position, if it can be read. */
  Optional<Manifest> manifest(long position) {
    try {
      return Optional.of(Manifest.decode(Files.readAllBytes(manifestTwin(position))));
    } catch (IOException | MalformedException _) {
      return Optional.empty();
    }
  }

  /** Mends each damaged file that has a sound copy. Returns whether there was any. */
  synchronized boolean mend(Checkpoint checkpoint) {
    boolean any = false;
    for (Manifest.File file : checkpoint.manifest().files()) {
      Path place = checkpoint.folder().resolve(file.path());
      if (!file.matches(place) && hasSoundTwin(file) && putBack(file, place)) {
        LOG.warn("{} was damaged, and its second copy has taken its place", place);
        any = true;
      }
    }
    return any;
  }

  /** As {@link #mend}, but leaves the checkpoint as it is, and works in another folder. */
  public synchronized Checkpoint mendedCopy(Checkpoint damaged, Path other) {
    if (!Files.exists(folder)) {
      return damaged;
    }
    Checkpoint copy = new Checkpoint(other.resolve("copy"), damaged.manifest());
    for (Manifest.File file : damaged.manifest().files()) {
      Path own = damaged.folder().resolve(file.path());

      Path place = copy.folder().resolve(file.path());
      Folders.create(requireNonNull(place.getParent()));
      if (!file.matches(own) && hasSoundTwin(file)) {
        CompressedFile.expand(twin(file), place);
      } else if (Files.exists(own)) {
        Folders.copy(own, place);
      }
    }
    return copy;
  }

  private boolean hasSoundTwin(Manifest.File file) {
    return CompressedFile.holds(twin(file), file);
  }

  private boolean makeTwin(Manifest.File file, Path from) {
    return write(
        twin(file),
        draft -> CompressedFile.compress(from, draft),
        draft -> CompressedFile.holds(draft, file));
  }

  private boolean putBack(Manifest.File file, Path to) {
    return write(to, draft -> CompressedFile.expand(twin(file), draft), file::matches);
  }

  /** Does nothing unless the file turns out sound. */
  private boolean write(Path to, Consumer<Path> writer, Predicate<Path> isSound) {
    Path draft = Folders.create(scratch).resolve("twin");
    try {
      Folders.delete(draft);
      writer.accept(draft);
      boolean sound = isSound.test(draft);
      if (sound) {
        place(draft, to);
      }
      return sound;
    } finally {
      Folders.delete(draft);
    }
  }

  private void place(Path draft, Path to) {
    disk.sync(draft);
    Path parent = Folders.create(requireNonNull(to.getParent()));
    Folders.delete(to);
    Folders.move(draft, to);
    disk.sync(parent);
  }

  private Stream<Path> places(Manifest manifest) {
    return manifest.mark().canRefill()
        ? Stream.empty()
        : Stream.concat(
            manifest.files().stream().map(this::twin),
            Stream.of(manifestTwin(manifest.position())));
  }

  private Path twin(Manifest.File file) {
    return folder.resolve(file.uniqueName() + ".zst");
  }

  private Path manifestTwin(long position) {
    return folder.resolve("manifest-" + position);
  }
}
