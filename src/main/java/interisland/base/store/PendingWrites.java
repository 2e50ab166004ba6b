package interisland.base.store;

import interisland.base.codec.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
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
  private static final int DIRECT_BYTES = 32 << 10;

  /** Of small batches, this many small writes are remembered, as most are soon read back. */
  private static final int RECENT_WRITES = 128;

  private static final int RECENT_VALUE_BYTES = 2048;

  /** A batch as RocksDB logs it: 8 bytes for its own use, a count, and the tagged writes. */
  private static final int BATCH_HEADER_BYTES = 12;

  /** A null value is a deletion. Writes are equal, and are ordered, by their keys alone. */
  static final class Write implements Comparable<Write> {
    private final byte[] key;
    private final int hash;
    private byte @Nullable [] value;

    /** The key's first 16 bytes, which settle most comparisons. */
    private long high;

    private long low;

    private Write(byte[] key) {
      this.key = key;
      hash = Arrays.hashCode(key);
      for (int i = 0; i < Long.BYTES; i++) {
        high = high << Byte.SIZE | byteAt(i);
        low = low << Byte.SIZE | byteAt(Long.BYTES + i);
      }
    }

    private int byteAt(int index) {
      return index < key.length ? key[index] & 0xff : 0;
    }

    byte[] key() {
      return key;
    }

    byte @Nullable [] value() {
      return value;
    }

    /** The first two bytes of the key. */
    private int table() {
      return (int) (high >>> (Long.SIZE - Short.SIZE));
    }

    private int recentSlot() {
      return Math.floorMod(hash, RECENT_WRITES);
    }

    @Override
    public int compareTo(Write other) {
      if (high != other.high) {
        return Long.compareUnsigned(high, other.high);
      }
      return low != other.low
          ? Long.compareUnsigned(low, other.low)
          : Arrays.compareUnsigned(key, other.key);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Write write && compareTo(write) == 0;
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private final RocksDB database;
  private final WriteOptions options;
  private final @Nullable Write[] recent = new Write[RECENT_WRITES];
  private Map<Write, Write> writes = new HashMap<>();
  private int bytes;

  /** The tables of the pending writes. A scan of any other need not wait for them. */
  private final BitSet tables = new BitSet();

  PendingWrites(RocksDB database, WriteOptions options) {
    this.database = database;
    this.options = options;
  }

  synchronized void add(byte[] key, byte @Nullable [] value) throws RocksDBException {
    Write write = new Write(key);
    if (value != null && value.length > DIRECT_BYTES) {
      // A batch would copy the value once more.
      flush();
      recent[write.recentSlot()] = null;
      database.put(options, key, value);
      return;
    }
    write.value = value;
    writes.put(write, write);
    tables.set(write.table());
    bytes += key.length + (value == null ? 0 : value.length);
    if (writes.size() >= MAX_WRITES || bytes >= MAX_BYTES) {
      flush();
    }
  }

  synchronized void deleteRange(byte[] from, byte[] to) throws RocksDBException {
    flush();
    Arrays.fill(recent, null);
    database.deleteRange(options, from, to);
  }

  synchronized void redo(byte[] noted, int from, int to) throws RocksDBException {
    flush();
    Arrays.fill(recent, null);
    ByteWriter out = beginBatch(NotedWrites.count(noted, from, to), to - from);
    try (WriteBatch batch = new WriteBatch(out.raw(noted, from, to - from).finish())) {
      database.write(options, batch);
    }
  }

  private static ByteWriter beginBatch(int count, int bytes) {
    return new ByteWriter(BATCH_HEADER_BYTES + bytes).u64(0).u32(Integer.reverseBytes(count));
  }

  /** The key's latest write, or null if the database must be asked. */
  synchronized @Nullable Write get(byte[] key) {
    Write wanted = new Write(key);
    Write write = writes.get(wanted);
    if (write != null) {
      return write;
    }
    Write written = recent[wanted.recentSlot()];
    return wanted.equals(written) ? written : null;
  }

  /**
   * Gives, in order, the writes in a range that the database would not take. A full disk thus fails
   * no read, and is reported by a later write or sync.
   */
  synchronized List<Write> flushOrList(byte[] from, byte[] to) {
    int table = tables.nextSetBit(new Write(from).table());
    if (table < 0 || table > new Write(to).table()) {
      return List.of();
    }
    try {
      flush();
      return List.of();
    } catch (RocksDBException _) {
      return writes.values().stream()
          .filter(write -> Arrays.compareUnsigned(write.key, from) >= 0)
          .filter(write -> Arrays.compareUnsigned(write.key, to) < 0)
          .sorted()
          .toList();
    }
  }

  /** After a failure the writes are still pending, and readable. */
  synchronized void flush() throws RocksDBException {
    if (writes.isEmpty()) {
      return;
    }
    Write[] sorted = writes.values().toArray(new Write[0]);
    sort(sorted.clone(), sorted, 0, sorted.length);
    try (WriteBatch batch = new WriteBatch(serialize(sorted))) {
      database.write(options, batch);
    }
    remember(sorted);
    // A map that was once large would stay slow to go through.
    writes = HashMap.newHashMap(sorted.length);
    tables.clear();
    bytes = 0;
  }

  /**
   * A plain merge sort into the second of two arrays that begin alike. The library's is no quicker,
   * and takes the optimising compiler a second.
   */
  private static void sort(Write[] spare, Write[] sorted, int from, int to) {
    if (to - from < 2) {
      return;
    }
    int middle = (from + to) >>> 1;
    sort(sorted, spare, from, middle);
    sort(sorted, spare, middle, to);
    for (int at = from, left = from, right = middle; at < to; at++) {
      boolean takesLeft = right == to || (left < middle && spare[left].compareTo(spare[right]) < 0);
      sorted[at] = spare[takesLeft ? left++ : right++];
    }
  }

  /** One native call takes the whole batch, in place of one for each write. */
  private byte[] serialize(Write[] sorted) {
    ByteWriter out = beginBatch(sorted.length, bytes + 4 * sorted.length);
    for (Write write : sorted) {
      byte[] value = write.value;
      out.u8(value == null ? NotedWrites.DELETE : NotedWrites.PUT).sized(write.key);
      if (value != null) {
        out.sized(value);
      }
    }
    return out.toBytes();
  }

  private void remember(Write[] written) {
    if (written.length > RECENT_WRITES) {
      Arrays.fill(recent, null);
      return;
    }
    for (Write write : written) {
      boolean small = write.value == null || write.value.length <= RECENT_VALUE_BYTES;
      recent[write.recentSlot()] = small ? write : null;
    }
  }
}
