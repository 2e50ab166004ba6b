package interisland.cluster.log;

import interisland.base.store.Disk;
import interisland.base.store.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * Ties a log to the very files that it was written in. The log records the identity of an empty
 * file, which is replaced as the log grows. A copy has a file of another identity, and a log that
 * lost its tail names a file that is gone. {@code chown} changes the identity too, so the file also
 * has a {@link Disk#hallmark}.
 */
public record Stamp(long name, String identity) {
  /** Creates a durable stamp file. */
  public static Stamp create(Disk disk, long name) {
    return create(disk, folder(disk), name);
  }

  /** The file keeps its identity when this folder is renamed. */
  public static Stamp create(Disk disk, Path folder, long name) {
    Path file = Folders.create(folder).resolve(HexFormat.of().toHexDigits(name));
    empty(file);
    disk.hallmark(file);
    disk.sync(file);
    disk.sync(folder);
    return new Stamp(name, disk.identity(file));
  }

  public static Path folder(Disk disk) {
    return folder(disk.root());
  }

  public static Path folder(Path root) {
    return root.resolve("stamps");
  }

  /** Whether the folder has a stamp of this name, as a copy of it does too. */
  public boolean exists(Disk disk) {
    return Files.exists(file(disk));
  }

  public boolean isIntact(Disk disk) {
    return exists(disk)
        && (disk.identity(file(disk)).equals(identity) || disk.isHallmarked(file(disk)));
  }

  /** Makes this the log's stamp, and the only one. */
  public void apply(Disk disk, LogStore log) {
    log.setStamp(this);
    log.sync();
    deleteAllBut(disk, file(disk));
  }

  /** Each stamp first loses its hallmark, which a copy made of hard links would keep. */
  public static void deleteAllBut(Disk disk, Path kept) {
    for (Path file : Folders.list(folder(disk))) {
      if (!file.equals(kept)) {
        if (Files.isRegularFile(file)) {
          empty(file);
        }
        Folders.delete(file);
      }
    }
  }

  private static void empty(Path file) {
    try {
      Files.write(file, new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path file(Disk disk) {
    return folder(disk).resolve(HexFormat.of().toHexDigits(name));
  }
}
