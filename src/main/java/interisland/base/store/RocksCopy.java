package interisland.base.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.rocksdb.LogFile;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * A copy of a running store. RocksDB's own checkpoint call would flush the write buffer on the
 * writer's thread. Instead we note how long its append-only files are, and copy that much later.
 *
 * <p>A running store never reads those files, so damage to them shows only when the copy is opened.
 * RocksDB takes some damage for a torn end, so the copy must also hold as much as its source did.
 */
final class RocksCopy {
  private final Path source;
  private final Path target;
  private final Map<String, Long> lengths = new TreeMap<>();
  private Set<String> tables = Set.of();
  private long writes;
  private long writesInNoTable;

  RocksCopy(Path source, Path target) {
    this.source = source;
    this.target = target;
  }

  /** Fixes what the copy holds. Nothing may be written meanwhile. */
  void begin(RocksDB database) throws RocksDBException {
    database.flushWal(false);
    database.disableFileDeletions();
    try {
      // Tables first: a write-ahead file that is flushed in between is still listed after them.
      RocksDB.LiveFiles live = database.getLiveFiles(false);
      tables = tables(live);
      writes = database.getLatestSequenceNumber();
      writesInNoTable = writesInNoTable(database);
      for (String file : live.files) {
        if (file.startsWith("/MANIFEST")) {
          lengths.put(file.substring(1), live.manifestFileSize);
        }
      }
      for (LogFile file : database.getSortedWalFiles()) {
        lengths.put(file.pathName().substring(1), file.sizeFileBytes());
      }
    } catch (RocksDBException e) {
      database.enableFileDeletions();
      throw e;
    }
  }

  void write(RocksDB database) throws RocksDBException, IOException {
    try {
      Folders.create(target);
      for (String name : tables) {
        Files.createLink(target.resolve(name), source.resolve(name));
      }
      for (Map.Entry<String, Long> file : lengths.entrySet()) {
        copy(file.getKey(), file.getValue());
      }
      Folders.sync(target);
    } catch (NoSuchFileException e) {
      throw new DamagedException(source + " has lost a file: " + e.getMessage(), e);
    } finally {
      database.enableFileDeletions();
    }
  }

  void readBack() {
    try (Options options = RocksSettings.scratch();
        RocksDB copy = RocksDB.openReadOnly(options, target.toString())) {
      if (copy.getLatestSequenceNumber() != writes
          || writesInNoTable(copy) < writesInNoTable
          || !tables(copy.getLiveFiles(false)).equals(tables)) {
        throw new RocksDBException("it lacks some of the writes");
      }
    } catch (RocksDBException e) {
      throw new DamagedException(
          "a copy of " + source + " cannot be read back: " + e.getMessage(), e);
    }
  }

  private void copy(String name, long length) throws IOException {
    Files.copy(source.resolve(name), target.resolve(name));
    try (FileChannel copy = FileChannel.open(target.resolve(name), StandardOpenOption.WRITE)) {
      copy.truncate(length).force(true);
    }
    if (name.startsWith("MANIFEST")) {
      Files.writeString(
          target.resolve("CURRENT"),
          name + "\n",
          StandardOpenOption.CREATE_NEW,
          StandardOpenOption.SYNC);
    }
  }

  private static Set<String> tables(RocksDB.LiveFiles live) {
    return live.files.stream()
        .filter(Disk::isTable)
        .map(file -> file.substring(1))
        .collect(Collectors.toSet());
  }

  /** In this order, a flush that is under way can only lower the sum. */
  private static long writesInNoTable(RocksDB database) throws RocksDBException {
    return database.getLongProperty("rocksdb.num-entries-imm-mem-tables")
        + database.getLongProperty("rocksdb.num-entries-active-mem-table");
  }
}
