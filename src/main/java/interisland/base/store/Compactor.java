package interisland.base.store;

import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Has RocksDB drop deleted rows now. Left alone, it does so only when more is written. It works on
 * the keys with one first byte at a time, and only where something was deleted. Any thread may
 * call.
 */
final class Compactor {
  /** No key begins with the highest byte. */
  private static final int FIRST_BYTES = 255;

  /** By a key's first byte: 1 if nothing has been deleted there since it was compacted. */
  private final AtomicIntegerArray clean = new AtomicIntegerArray(FIRST_BYTES + 1);

  private @Nullable CompactRangeOptions running;
  private volatile boolean stopped;

  void deleted(byte[] key) {
    clean.lazySet(key.length == 0 ? 0 : key[0] & 0xff, 0);
  }

  void deletedAnywhere() {
    for (int first = 0; first < FIRST_BYTES; first++) {
      clean.lazySet(first, 0);
    }
  }

  /** See {@link Store#reclaim}. */
  boolean run(RocksDB database, PendingWrites pending) throws RocksDBException {
    boolean any = false;
    for (int first = 0; first < FIRST_BYTES && !stopped; first++) {
      if (clean.compareAndSet(first, 0, 1)) {
        pending.flush();
        compact(database, first);
        any = true;
      }
    }
    return any;
  }

  private void compact(RocksDB database, int first) throws RocksDBException {
    try (CompactRangeOptions options = new CompactRangeOptions()) {
      setRunning(options);
      try {
        database.compactRange(
            database.getDefaultColumnFamily(),
            new byte[] {(byte) first},
            new byte[] {(byte) (first + 1)},
            options);
      } catch (RocksDBException e) {
        clean.set(first, 0);
        if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
          throw e;
        }
      } finally {
        setRunning(null);
      }
    }
  }

  private synchronized void setRunning(@Nullable CompactRangeOptions options) {
    running = options == null ? null : options.setCanceled(stopped);
  }

  /** Abandons the compaction that is under way, and what it has written. */
  synchronized void cancel() {
    if (running != null) {
      running.setCanceled(true);
    }
  }

  /** Cancels for good, so that the store can close. */
  synchronized void stop() {
    stopped = true;
    cancel();
  }
}
