package interisland.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Gathers small writes, and hands them to RocksDB as one atomic batch in key order. That costs far
 * less than a call for each, and a key that is written many times reaches it once. Any thread may
 * call.
 */
final class PendingWrites {
  private static final int MAX_WRITES = 2048;
  private static final int MAX_BYTES = 256 << 10;

  /** A null value is a deletion. */
  record Write(byte[] key, byte @Nullable [] value) {}

  private final RocksDB database;
  private final WriteOptions options;
  private final Map<ByteBuffer, Write> writes = new HashMap<>();
  private long bytes;

  PendingWrites(RocksDB database, WriteOptions options) {
    this.database = database;
    this.options = options;
  }

  synchronized void add(byte[] key, byte @Nullable [] value) throws RocksDBException {
    if (value != null && value.length > MAX_BYTES) {
      // A batch would copy it once more.
      flush();
      database.put(options, key, value);
      return;
    }
    writes.put(ByteBuffer.wrap(key), new Write(key, value));
    bytes += key.length + (value == null ? 0 : value.length);
    if (writes.size() >= MAX_WRITES || bytes >= MAX_BYTES) {
      flush();
    }
  }

  /** Null if the database has the key's latest value. */
  synchronized @Nullable Write get(byte[] key) {
    return writes.get(ByteBuffer.wrap(key));
  }

  /** After a failure the writes are still pending, and readable. */
  synchronized void flush() throws RocksDBException {
    if (writes.isEmpty()) {
      return;
    }
    List<Write> sorted = new ArrayList<>(writes.values());
    sorted.sort((a, b) -> Arrays.compareUnsigned(a.key(), b.key()));
    try (WriteBatch batch = new WriteBatch()) {
      for (Write write : sorted) {
        byte[] value = write.value();
        if (value == null) {
          batch.delete(write.key());
        } else {
          batch.put(write.key(), value);
        }
      }
      database.write(options, batch);
    }
    writes.clear();
    bytes = 0;
  }
}
