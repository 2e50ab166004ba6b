package interisland.base.store;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a damaged store file by file, oldest first, so that it needs no manifest. */
final class RocksRemains {
  private static final Logger LOG = LoggerFactory.getLogger(RocksRemains.class);

  private final byte[] from;
  private final Store target;
  private final Consumer<byte[]> afterGap;
  private boolean inGap;

  /** RocksDB numbers all writes, so a batch shows whether any before it are missing. */
  private long nextWrite;

  private RocksRemains(byte[] from, Store target, Consumer<byte[]> afterGap) {
    this.from = from;
    this.target = target;
    this.afterGap = afterGap;
  }

  /** See {@link Disk#gatherRemains}. */
  static void gather(Path folder, byte[] from, Store target, Consumer<byte[]> afterGap) {
    RocksRemains remains = new RocksRemains(from, target, afterGap);
    numbered(folder, "sst").forEach(remains::readTable);
    for (Path file : numbered(folder, "log")) {
      WriteAheadFile.read(file, remains::redo, remains::gap);
    }
  }

  private WriteAheadFile.Resume gap() {
    inGap = true;
    return WriteAheadFile.Resume.NEXT_BLOCK;
  }

  private void redo(WrittenBatch batch) {
    inGap |= nextWrite != 0 && batch.first() != nextWrite;
    nextWrite = batch.end();
    batch.redo(target, this::put);
  }

  private void put(byte[] key, byte[] value) {
    if (Arrays.compareUnsigned(key, from) >= 0) {
      target.put(key, value);
    }
    if (inGap && key[0] == from[0]) {
      inGap = false;
      afterGap.accept(key);
    }
  }

  /** A walk stops at damage, so a second one comes from the end to find where that is over. */
  private void readTable(Path file) {
    try (Options options = new Options();
        ReadOptions reading = new ReadOptions();
        SstFileReader table = new SstFileReader(options)) {
      table.open(file.toString());
      try (SstFileReaderIterator up = table.newIterator(reading)) {
        copy(up, from);
      } catch (RocksDBException e) {
        damaged(file, e);
        byte[] rest = null;
        try (SstFileReaderIterator down = table.newIterator(reading);
            SstFileReaderIterator up = table.newIterator(reading)) {
          for (down.seekToLast(); down.isValid(); down.prev()) {
            rest = down.key();
          }
          if (rest != null) {
            copy(up, rest);
          }
        }
      }
    } catch (RocksDBException e) {
      damaged(file, e);
    }
  }

  private void copy(SstFileReaderIterator rows, byte[] first) throws RocksDBException {
    for (rows.seek(first); rows.isValid(); rows.next()) {
      put(rows.key(), rows.value());
    }
    rows.status();
  }

  private void damaged(Path file, RocksDBException cause) {
    LOG.warn("{} cannot be read whole: {}", file, cause.getMessage());
    inGap = true;
  }

  static List<Path> numbered(Path folder, String kind) {
    return Folders.list(folder).stream()
        .filter(file -> String.valueOf(file.getFileName()).matches("\\d+\\." + kind))
        .sorted(Comparator.comparingInt(file -> file.toString().length()))
        .toList();
  }
}
