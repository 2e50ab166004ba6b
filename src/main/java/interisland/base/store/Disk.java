package interisland.base.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's data folder. Reach its files through {@link #root}, which may be a simulated file
 * system.
 */
public interface Disk {
  /**
   * Tables and files of large values never change, so copies of a store share them by hard links.
   */
  static boolean isTable(String file) {
    return file.endsWith(".sst") || file.endsWith(".blob");
  }

  /** Whether a store keeps its filed values, such as the zones' history, in this file. */
  static boolean isValueFile(Path file) {
    return ValueFiles.isOne(file);
  }

  Path root();

  /** Opens or creates a store whose synced writes survive a crash. */
  Store open(Path folder);

  /** Whether an open store's files are still there. It would take writes without them. */
  default boolean holdsStore(Path folder) {
    return Files.exists(folder.resolve("CURRENT"));
  }

  /**
   * As {@link #open}, for a reader. A disk whose stores rewrite their files when they are opened
   * opens a copy in {@code working}, if it can make one.
   */
  default Store openApart(Path folder, Path working) {
    return open(folder);
  }

  /**
   * Opens a scratch store in {@code working}, replacing any there: empty, or a copy of a saved one.
   */
  Store openCopy(@Nullable Path saved, Path working);

  /**
   * Opens a store that may be damaged, only to be read. Recent writes that are damaged are left out
   * in silence, and a read of a damaged table throws {@link DamagedException}.
   */
  default Store openRemains(Path folder) {
    return open(folder);
  }

  /**
   * Gathers in {@code working} the rows from a key on that can still be read in the files of a
   * store from {@link #open}, even if its list of those files is lost. Rows that were deleted or
   * replaced may be among them.
   *
   * @param afterGap hears the first key that was written after each stretch of lost writes, of the
   *     keys that have the first byte of {@code from}
   */
  default Store gatherRemains(Path folder, byte[] from, Path working, Consumer<byte[]> afterGap) {
    return open(folder);
  }

  /**
   * Copies a store from {@link #open} whose write-ahead files are damaged, without the writes that
   * are lost.
   *
   * @param outdates whether the writing of a key shows that all writes lost before it can be spared
   * @return whether some synced writes were lost, and all those can be spared. Otherwise the copy
   *     is of no use.
   */
  default boolean copyPastDamage(Path folder, Predicate<byte[]> outdates, Store target) {
    return false;
  }

  long freeBytes();

  /**
   * Throws {@link DamagedException} if the file is a saved store's table, and fails its checksums.
   */
  default void checkTable(Path file) {}

  /**
   * As {@link #checkTable}, and for a file of filed values too. It reads the file's bytes from the
   * stream before it judges them, so a checksum that was taken of the stream covers no damage.
   */
  default void checkStoreFile(Path file, InputStream bytes) throws IOException {
    if (ValueFiles.isOne(file)) {
      ValueFiles.check(file, bytes);
    } else {
      Folders.drain(bytes);
      checkTable(file);
    }
  }

  /** Makes a file's contents, or a folder's list of entries, survive a power cut. */
  default void sync(Path path) {
    Folders.sync(path);
  }

  /**
   * Writes into a file, which it creates if need be, and returns once those bytes are durable. Over
   * bytes that were written before, that changes no metadata, and so is the cheapest sync.
   */
  default void overwrite(Path file, long position, byte[] bytes) {
    try (FileChannel channel = Folders.openSynced(file)) {
      Folders.write(channel, position, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs two tasks that wait for the disk, side by side if it can, and waits for both. */
  default void together(Runnable one, Runnable other) {
    one.run();
    other.run();
  }

  /** Call it between deleting a file and the next {@link #overwrite} of its path. */
  default void forget(Path file) {}

  /**
   * Gives an empty file a mark that outlasts a change of its owner or mode. No copy has the mark,
   * and writing a copy over the file, or emptying it again, ends it. A second hard link hides it.
   * Not every disk can.
   */
  default void hallmark(Path file) {}

  default boolean isHallmarked(Path file) {
    return false;
  }

  /**
   * What the file system knows a file by, and no copy can have. A change of owner or mode ends it.
   */
  default String identity(Path file) {
    try {
      return new TreeMap<>(Files.readAttributes(file, "unix:ino,ctime")).toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
