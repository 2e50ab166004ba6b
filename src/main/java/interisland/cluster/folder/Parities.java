package interisland.cluster.folder;

import interisland.base.codec.MalformedException;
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
 * The {@link Parity} of each file that ought to have a twin, and a copy of the manifest. They are
 * small, so they stay when the disk has no room for twins. {@link Twins} makes the calls, one at a
 * time.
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

  /** The name of the copy of the manifest of a checkpoint at this position. */
  static String manifestName(long position) {
    return "manifest-" + position;
  }

  /** Deletes those whose {@link Manifest.File#uniqueName} or {@link #manifestName} is not here. */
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
      put(manifestPlace(checkpoint.position()), checkpoint.manifest().encode());
      for (Manifest.File file : checkpoint.manifest().files()) {
        if (check || !Files.exists(place(file))) {
          Path source = checkpoint.folder().resolve(file.path());
          put(place(file), new Parity(file.size()).record(source, file.checksum()));
        }
      }
      disk.sync(Folders.create(folder(disk)));
      disk.sync(disk.root());
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("the checkpoint has no parity: {}", e.getMessage());
    }
  }

  private void put(Path place, byte[] record) throws IOException {
    if (!Files.exists(place) || !Arrays.equals(record, read(place))) {
      Path draft = Files.write(Folders.create(scratch).resolve("parity"), record);
      disk.sync(draft);
      Folders.create(folder(disk));
      Folders.delete(place);
      Folders.move(draft, place);
    }
  }

  /**
   * Returns whether a checkpoint's manifest can be read again. The copy counts only if every file
   * that it lists is there and sound, since it might be of another checkpoint at this position.
   */
  boolean mendManifest(Path checkpoint, long position) {
    if (!Files.exists(manifestPlace(position))) {
      return false;
    }
    try {
      Manifest copy = Manifest.decode(read(manifestPlace(position)));
      new Checkpoint(checkpoint, copy).adopt(disk);
      return Checkpoint.read(checkpoint).manifest().equals(copy);
    } catch (MalformedException | UncheckedIOException e) {
      LOG.warn("could not mend the manifest of {}: {}", checkpoint, e.getMessage());
      return false;
    }
  }

  /** Returns whether a damaged file is sound again. */
  boolean mend(Manifest.File file, Path damaged) {
    if (!Files.exists(place(file))) {
      return false;
    }
    try {
      new Parity(file.size()).mend(damaged, read(place(file)));
      disk.sync(damaged);
    } catch (UncheckedIOException e) {
      LOG.warn("could not mend {}: {}", damaged, e.getMessage());
      return false;
    }
    return file.matches(damaged);
  }

  /** A record that cannot be read is as good as an empty one. */
  private static byte[] read(Path place) {
    try {
      return Files.readAllBytes(place);
    } catch (IOException _) {
      return new byte[0];
    }
  }

  private Path manifestPlace(long position) {
    return folder(disk).resolve(manifestName(position));
  }

  private Path place(Manifest.File file) {
    return folder(disk).resolve(file.uniqueName());
  }
}
