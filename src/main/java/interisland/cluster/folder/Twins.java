package interisland.cluster.folder;

import static java.util.Objects.requireNonNull;

import interisland.base.store.Disk;
import interisland.base.store.Folders;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second copy of each file of the newest checkpoint, for a member that its peers could not
 * refill. Checkpoints and the running store share their large files by links, so one bad sector
 * would otherwise spoil them all. Where there is no room for a copy, its {@link Parities} remain.
 * Any thread may call.
 */
public final class Twins {
  private static final Logger LOG = LoggerFactory.getLogger(Twins.class);

  private final Disk disk;
  private final Path folder;
  private final Path scratch;
  private final Parities parities;

  Twins(Disk disk, Path scratch) {
    this.scratch = scratch;
    this.disk = disk;
    folder = disk.root().resolve("twins");
    parities = new Parities(disk, scratch);
  }

  Path folder() {
    return folder;
  }

  /** Copies a new checkpoint's new files, and deletes those that neither it nor the last has. */
  public synchronized void renew(Checkpoint next, @Nullable Checkpoint last) {
    Set<String> needed =
        Stream.concat(Stream.of(next), Stream.ofNullable(last))
            .flatMap(Twins::names)
            .collect(Collectors.toSet());
    parities.keepOnly(next.manifest().mark().canRefill() ? Set.of() : needed);
    complete(
        next,
        false,
        () ->
            Folders.list(folder).stream()
                .filter(twin -> !needed.contains(String.valueOf(twin.getFileName()))));
  }

  private static Stream<String> names(Checkpoint checkpoint) {
    return Stream.concat(
        checkpoint.manifest().files().stream().map(Manifest.File::uniqueName),
        Stream.of(Parities.manifestName(checkpoint.position())));
  }

  /** Reads the copies of a sound checkpoint, and makes again those that are damaged or missing. */
  public synchronized void scrub(Checkpoint checkpoint) {
    complete(
        checkpoint,
        true,
        () ->
            checkpoint.manifest().files().stream()
                .filter(file -> !file.matches(twin(file)))
                .map(this::twin));
  }

  /** A checkpoint counts without its copies, so a failure here stops nothing. */
  private void complete(Checkpoint checkpoint, boolean scrubbing, Supplier<Stream<Path>> useless) {
    Manifest manifest = checkpoint.manifest();
    if (manifest.mark().canRefill()) {
      return;
    }
    parities.complete(checkpoint, scrubbing);
    try {
      useless.get().forEach(Folders::delete);
      for (Manifest.File file : manifest.files()) {
        // The copies go when the disk is short of room, so they must not bring that about.
        if (!Files.exists(twin(file))
            && disk.freeBytes() - file.size() > 2 * DataFolder.reserve(manifest.bytesToWrite())) {
          var _ = copy(file, checkpoint.folder().resolve(file.path()), twin(file));
        }
      }
    } catch (UncheckedIOException e) {
      LOG.warn("the checkpoint has no second copy: {}", e.getMessage());
    }
  }

  /** Writes a manifest that cannot be read again from its copy. Returns whether it could. */
  synchronized boolean mendManifest(Path checkpoint, long position) {
    boolean mended = parities.mendManifest(checkpoint, position);
    if (mended) {
      LOG.warn("the manifest of {} was damaged, and its copy has taken its place", checkpoint);
    }
    return mended;
  }

  /** Mends each damaged file that its copy or its parity can. Returns whether there was any. */
  synchronized boolean mend(Checkpoint checkpoint) {
    boolean any = false;
    for (Manifest.File file : checkpoint.manifest().files()) {
      Path place = checkpoint.folder().resolve(file.path());
      if (file.matches(place)) {
        continue;
      }
      if (file.matches(twin(file)) && copy(file, twin(file), place)) {
        LOG.warn("{} was damaged, and its second copy has taken its place", place);
        any = true;
      } else if (parities.mend(file, place)) {
        LOG.warn("{} was damaged, and has been mended from its parity", place);
        any = true;
      }
    }
    return any;
  }

  /**
   * As {@link #mend} by copies, but leaves the checkpoint as it is, and works in another folder.
   */
  public synchronized Checkpoint mendedCopy(Checkpoint damaged, Path other) {
    if (!Files.exists(folder)) {
      return damaged;
    }
    Checkpoint copy = new Checkpoint(other.resolve("copy"), damaged.manifest());
    for (Manifest.File file : damaged.manifest().files()) {
      Path own = damaged.folder().resolve(file.path());
      Path best = !file.matches(own) && file.matches(twin(file)) ? twin(file) : own;
      Path place = copy.folder().resolve(file.path());
      Folders.create(requireNonNull(place.getParent()));
      if (Files.exists(best)) {
        Folders.copy(best, place);
      }
    }
    return copy;
  }

  /** Does nothing unless the copy turns out sound. */
  private boolean copy(Manifest.File file, Path from, Path to) {
    Path draft = Folders.create(scratch).resolve("twin");
    try {
      Folders.copy(from, draft);
      disk.sync(draft);
      if (!file.matches(draft)) {
        return false;
      }
      Path parent = Folders.create(requireNonNull(to.getParent()));
      Folders.delete(to);
      Folders.move(draft, to);
      disk.sync(parent);
      return true;
    } finally {
      Folders.delete(draft);
    }
  }

  private Path twin(Manifest.File file) {
    return folder.resolve(file.uniqueName());
  }
}
