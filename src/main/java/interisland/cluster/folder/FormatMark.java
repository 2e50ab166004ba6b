package interisland.cluster.folder;

import interisland.base.store.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The file that says that a data folder is this version's. The last 0.4 runs any folder that has
 * state and lacks it. That program writes there where it switched, and this one only passes those
 * bytes on.
 */
public final class FormatMark {
  private static final String FILE = "format-5";

  private FormatMark() {}

  /** The mark's bytes, if the folder has one. */
  public static Optional<byte[]> read(Path data) {
    try {
      Path file = data.resolve(FILE);
      return Files.exists(file) ? Optional.of(Files.readAllBytes(file)) : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives the folder a mark, durably, unless it has one. */
  public static void ensure(Disk disk, byte... contents) {
    ensureIn(disk.root(), disk, contents);
  }

  /** Marks contents that are set aside from a marked folder, so that this version opens them. */
  static void passOn(Disk disk, Path setAside) {
    read(disk.root()).ifPresent(contents -> ensureIn(setAside, disk, contents));
  }

  private static void ensureIn(Path folder, Disk disk, byte[] contents) {
    Path file = folder.resolve(FILE);
    try {
      if (!Files.exists(file)) {
        disk.sync(Files.write(file, contents));
        disk.sync(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
