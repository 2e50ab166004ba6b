package interisland.cluster.log;

import interisland.base.store.Disk;
import interisland.base.store.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Ties a log to the very files that it was written in. The log records the identity of an empty
 * file, which is replaced as the log grows. A copy has a file of another identity, and a log that
 * lost its tail names a file that has changed or gone.
 */
public record Stamp(long name, String identity) {
  /** Creates a durable stamp file. */
  public static Stamp create(Disk disk, long name) {
    return create(disk, folder(disk), name);
  }

  /** The file keeps its identity when this folder is renamed. */
  public static Stamp create(Disk disk, Path folder, long name) {
    return createAll(disk, folder, name).getFirst();
  }

  /** Creates durable stamp files. All exist before the first sync, which then covers the rest. */
  public static List<Stamp> createAll(Disk disk, long[] names) {
    return createAll(disk, folder(disk), names);
  }

  private static List<Stamp> createAll(Disk disk, Path folder, long... names) {
    Folders.create(folder);
    List<Path> files = LongStream.of(names).mapToObj(name -> file(folder, name)).toList();
    try {
      for (Path file : files) {
        Files.write(file, new byte[0]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    files.forEach(disk::sync);
    disk.sync(folder);
    return LongStream.of(names)
        .mapToObj(name -> new Stamp(name, disk.identity(file(folder, name))))
        .toList();
  }

  public static Path folder(Disk disk) {
    return disk.root().resolve("stamps");
  }

  public boolean isIntact(Disk disk) {
    return Files.exists(file(disk)) && disk.identity(file(disk)).equals(identity);
  }

  /** Makes this the log's stamp, and the only one. */
  public void apply(Disk disk, LogStore log) {
    log.setStamp(this);
    log.sync();
    Folders.list(folder(disk)).stream()
        .filter(file -> !file.equals(file(disk)))
        .forEach(Folders::delete);
  }

  /** Makes this the log's stamp in place of the last. Gives that one, whose file may remain. */
  public Stamp takeOver(Disk disk, LogStore log) {
    Stamp last = log.stamp();
    log.setStamp(this);
    log.sync();
    last.spoil(disk);
    return last;
  }

  /**
   * A new change time writes one block, where a deletion writes several. A coarse clock needs both.
   */
  private void spoil(Disk disk) {
    try {
      if (isIntact(disk)) {
        Files.setLastModifiedTime(file(disk), FileTime.fromMillis(0));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (isIntact(disk)) {
      delete(disk);
    }
  }

  public void delete(Disk disk) {
    Folders.delete(file(disk));
  }

  private Path file(Disk disk) {
    return file(folder(disk), name);
  }

  private static Path file(Path folder, long name) {
    return folder.resolve(HexFormat.of().toHexDigits(name));
  }
}
