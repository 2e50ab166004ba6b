package interisland.base.store;

import com.github.luben.zstd.util.Native;
import interisland.base.heap.HeapBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.WALRecoveryMode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * RocksDB's settings. Memory is bounded whatever the stores hold: a few small write buffers each,
 * and one cache for the process, through which indexes and filters are paged like the data.
 */
final class RocksSettings {
  static final CompressionType BLOB_COMPRESSION = CompressionType.LZ4_COMPRESSION;

  private static final long MIB = 1 << 20;

  /**
   * The unit of the cache and the write buffers. A small machine, whose heap is small, gets a
   * quarter.
   */
  private static final long BUFFER_UNIT =
      HeapBudget.PROCESS.heapBytes() <= 256 * MIB ? MIB / 4 : MIB;

  private static final int LARGE_VALUE_BYTES = 4 << 10;
  private static final Logger LOG = LoggerFactory.getLogger(RocksSettings.class);

  /** Created on first use, after the library has loaded, and kept for the life of the process. */
  private static final class Shared {
    static final Cache CACHE = new LRUCache(16 * BUFFER_UNIT, 2, false, 0.5);
    static final BloomFilter FILTER = new BloomFilter(10);
  }

  private static boolean loaded;

  private RocksSettings() {}

  /**
   * Loads RocksDB's and zstd's native libraries through copies in the folder, which last only until
   * they are mapped. Left alone, zstd would use the temporary folder, and only when first needed.
   * The copies are most of the room that a start needs, so a disk that is nearly full is tried
   * last.
   */
  static synchronized void loadLibrary(Path folder) {
    if (loaded) {
      return;
    }
    if (isShortOfRoom(folder)) {
      for (String other : List.of(System.getProperty("java.io.tmpdir"), "/dev/shm")) {
        try {
          loadThrough(Files.createTempDirectory(Path.of(other), "interisland"));
          return;
        } catch (IOException | UncheckedIOException e) {
          LOG.debug("could not load the libraries through {}", other, e);
        }
      }
    }
    loadThrough(folder);
  }

  private static boolean isShortOfRoom(Path folder) {
    try {
      return Files.getFileStore(folder.resolveSibling(".")).getUsableSpace() < 64 * MIB;
    } catch (IOException _) {
      return false;
    }
  }

  private static void loadThrough(Path folder) {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(Folders.create(folder).toString());
      RocksDB.loadLibrary();
      Native.load(folder.toFile());
      loaded = true;
    } catch (UnsatisfiedLinkError e) {
      throw new UncheckedIOException(
          new IOException(
              "cannot execute a library in %s. Is it mounted noexec? (%s)"
                  .formatted(folder, e.getMessage()),
              e));
    } catch (IOException | UncheckedIOException | ExceptionInInitializerError e) {
      throw new UnwritableException(
          "cannot copy a library to " + folder + ": " + e.getMessage(), e);
    } finally {
      Folders.delete(folder);
    }
  }

  /**
   * For logs and queues: written once, in order, and soon deleted.
   *
   * @param marked whether a {@link SyncMark} tells a torn end from damage
   */
  static Options durable(boolean marked) {
    // Each write-ahead file says where the one before it ended, so that a gap between them shows.
    return common(optionsWith("track_and_verify_wals", "true"), tables())
        .setWalRecoveryMode(
            marked
                ? WALRecoveryMode.PointInTimeRecovery
                : WALRecoveryMode.TolerateCorruptedTailRecords)
        .setWriteBufferSize(4 * BUFFER_UNIT)
        // Every table spans all keys, so each compaction writes all the live entries again.
        .setLevel0FileNumCompactionTrigger(16)
        .setCompressionType(CompressionType.NO_COMPRESSION);
  }

  /** For a setting that RocksDB's Java classes lack. */
  private static Options optionsWith(String name, String value) {
    Properties setting = new Properties();
    setting.setProperty(name, value);
    try (DBOptions database = DBOptions.getDBOptionsFromProps(setting);
        ColumnFamilyOptions family = new ColumnFamilyOptions()) {
      return new Options(database, family);
    }
  }

  /** For replicated state: random keys, many of them looked up and not found. */
  static Options scratch() {
    // Neighbouring rows are much alike, and each checkpoint copies the write-ahead files.
    Options compressed = optionsWith("wal_compression", "kZSTD");
    return common(compressed, tables().setFilterPolicy(Shared.FILTER).setPartitionFilters(true))
        // A scratch store is opened only as a saved copy, which has no torn end to forgive.
        .setWalRecoveryMode(WALRecoveryMode.AbsoluteConsistency)
        .setWriteBufferSize(8 * BUFFER_UNIT)
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(0.03)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        // Large values lie beside the tables, and compaction passes them by.
        .setEnableBlobFiles(true)
        .setMinBlobSize(LARGE_VALUE_BYTES)
        .setBlobCompressionType(BLOB_COMPRESSION)
        .setBlobFileSize(32 * MIB)
        // Each compaction rewrites this share of them, so that a few live values pin no old files.
        .setEnableBlobGarbageCollection(true)
        .setBlobGarbageCollectionAgeCutoff(0.03);
  }

  /** For reading what is left of either kind. */
  static Options remains() {
    return scratch()
        .setWalRecoveryMode(WALRecoveryMode.SkipAnyCorruptedRecords)
        // A table that cannot be opened then fails only the reads that need it.
        .setParanoidChecks(false);
  }

  private static BlockBasedTableConfig tables() {
    return new BlockBasedTableConfig()
        .setBlockCache(Shared.CACHE)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setPinL0FilterAndIndexBlocksInCache(true)
        .setPinTopLevelIndexAndFilter(true);
  }

  private static Options common(Options options, BlockBasedTableConfig tables) {
    options.getEnv().lowerThreadPoolCPUPriority(Priority.LOW);
    return options
        .setCreateIfMissing(true)
        .setTableFormatConfig(tables)
        .setMaxWriteBufferNumber(3)
        .setArenaBlockSize(256 << 10)
        .setMemtableMaxRangeDeletions(1000)
        // Writes gather in a buffer, so that a put costs no system call.
        .setManualWalFlush(true)
        .setAllowFAllocate(false)
        .setAvoidFlushDuringShutdown(true)
        .setAvoidUnnecessaryBlockingIO(true)
        // Small steps of write-back keep the log's syncs from queueing behind a whole table.
        .setBytesPerSync(MIB)
        .setLevel0SlowdownWritesTrigger(40)
        .setLevel0StopWritesTrigger(60)
        .setMaxBytesForLevelBase(64 * MIB)
        .setTargetFileSizeBase(32 * MIB)
        .setCompactionReadaheadSize(256 << 10)
        .setMaxOpenFiles(512)
        .setMaxFileOpeningThreads(1)
        .setMaxManifestFileSize(MIB)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(MIB)
        .setKeepLogFileNum(2);
  }
}
