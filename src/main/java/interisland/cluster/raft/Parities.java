package interisland.cluster.raft;

import interisland.base.store.Disk;
import interisland.base.store.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Parity} of each file that ought to have a twin. They are small, so they stay when the
 * disk has no room for twins. {@link Twins} makes the calls, one at a time.
 */
final class Parities {
  private static final Logger LOG = LoggerFactory.getLogger(Parities.class);

  private final Disk disk;
  private final Path scratch;

  Parities(Disk disk, Path scratch) {
    this.disk = disk;
    this.scratch = scratch;
  }

  static Path folder(Disk disk) {
    return disk.root().resolve("parity");
  }

  /** Deletes those whose {@link Manifest.File#uniqueName} is not among these. */
  void keepOnly(Set<String> names) {
    try {
      Folders.list(folder(disk)).stream()
          .filter(path -> !names.contains(String.valueOf(path.getFileName())))
          .forEach(Folders::delete);
    } catch (UncheckedIOException e) {
      LOG.warn("could not delete old parity: {}", e.getMessage());
    }
  }

  /**
   * Writes those that are missing, and if asked those that are damaged. A failure stops nothing.
   */
  void complete(Checkpoint checkpoint, boolean check) {
    try {
      for (Manifest.File file : checkpoint.manifest().files()) {
        boolean exists = Files.exists(place(file));
        if (check || !exists) {
          Path source = checkpoint.folder().resolve(file.path());
          byte[] record = new Parity(file.size()).record(source, file.checksum());
          if (!exists || !Arrays.equals(record, read(file))) {
            Path draft = Files.write(Folders.create(scratch).resolve("parity"), record);
            disk.sync(draft);
            Folders.create(folder(disk));
            Folders.delete(place(file));
            Folders.move(draft, place(file));
          }
        }
      }
      disk.sync(Folders.create(folder(disk)));
      disk.sync(disk.root());
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("the checkpoint has no parity: {}", e.getMessage());
    }
  }

  /** Returns whether a damaged file is sound again. */
  boolean mend(Manifest.File file, Path damaged) {
    if (!Files.exists(place(file))) {
      return false;
    }
    try {
      new Parity(file.size()).mend(damaged, read(file));
      disk.sync(damaged);
    } catch (UncheckedIOException e) {
      LOG.warn("could not mend {}: {}", damaged, e.getMessage());
      return false;
    }
    return file.matches(damaged);
  }

  /** A record that cannot be read is as good as an empty one. */
  private byte[] read(Manifest.File file) {
    try {
      return Files.readAllBytes(place(file));
    } catch (IOException _) {
      return new byte[0];
    }
  }

  private Path place(Manifest.File file) {
    return folder(disk).resolve(file.uniqueName());
  }
}
