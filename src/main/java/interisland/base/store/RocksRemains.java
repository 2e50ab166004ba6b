package interisland.base.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a damaged store file by file, oldest first, so that it needs no manifest. */
final class RocksRemains {
  /** Above the number of any file of a new store. */
  private static final int FIRST_NUMBER = 100_000;

  private static final int SECTOR_BYTES = 4096;
  private static final Logger LOG = LoggerFactory.getLogger(RocksRemains.class);

  private RocksRemains() {}

  /** See {@link Disk#gatherRemains}. */
  static void gather(Path folder, byte[] from, Store target, Path working) {
    numbered(folder, "sst").forEach(table -> readTable(table, from, target));

    // An empty store replays any write-ahead files that it finds.
    RocksStore.writable(Folders.create(working), RocksSettings.scratch()).close();
    int number = FIRST_NUMBER;
    for (Path file : numbered(folder, "log")) {
      copyReadable(file, working.resolve(number++ + ".log"));
    }
    try (Store recent = RocksStore.readOnly(working, RocksSettings.remains())) {
      Page.copy(recent, from, new byte[] {-1}, target);
    }
  }

  /** A sector that cannot be read is left as zeros, which the replay passes over. */
  private static void copyReadable(Path file, Path copy) {
    try (FileChannel in = FileChannel.open(file);
        FileChannel out = FileChannel.open(copy, CREATE_NEW, WRITE)) {
      for (long at = 0; at < in.size(); at += SECTOR_BYTES) {
        ByteBuffer sector = ByteBuffer.allocate(SECTOR_BYTES);
        try {
          in.read(sector, at);
        } catch (IOException e) {
          LOG.warn("{} cannot be read at {}: {}", file, at, e.getMessage());
        }
        Folders.write(out, at, Arrays.copyOf(sector.array(), sector.position()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads a table from both ends, since each walk stops at damage. */
  private static void readTable(Path file, byte[] from, Store target) {
    try (Options options = new Options();
        ReadOptions reading = new ReadOptions();
        SstFileReader table = new SstFileReader(options)) {
      table.open(file.toString());
      try (SstFileReaderIterator up = table.newIterator(reading);
          SstFileReaderIterator down = table.newIterator(reading)) {
        for (up.seek(from); up.isValid(); up.next()) {
          target.put(up.key(), up.value());
        }
        for (down.seekToLast();
            down.isValid() && Arrays.compareUnsigned(down.key(), from) >= 0;
            down.prev()) {
          target.put(down.key(), down.value());
        }
        up.status();
      }
    } catch (RocksDBException e) {
      LOG.warn("{} cannot be read whole: {}", file, e.getMessage());
    }
  }

  private static List<Path> numbered(Path folder, String kind) {
    return Folders.list(folder).stream()
        .filter(file -> String.valueOf(file.getFileName()).matches("\\d+\\." + kind))
        .sorted(Comparator.comparingInt(file -> file.toString().length()))
        .toList();
  }
}
