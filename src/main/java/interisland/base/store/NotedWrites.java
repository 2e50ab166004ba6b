package interisland.base.store;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A store's writes, in order, for {@link Store#redo}. Each is a tag and one or two sized fields, as
 * in a batch of RocksDB's. Past a limit they are only counted. The store's writer owns it.
 */
public final class NotedWrites {
  static final int DELETE = 0;
  static final int PUT = 1;
  private static final int DELETE_RANGE = 15;
  private static final int MAX_BYTES = 3 << 20;
  private static final int KEPT_BYTES = 512 << 10;

  private ByteWriter out = new ByteWriter();
  private long bytes;

  public void put(byte[] key, byte[] value) {
    if (hasRoom((long) key.length + value.length)) {
      out.u8(PUT).sized(key).sized(value);
    }
  }

  public void delete(byte[] key) {
    if (hasRoom(key.length)) {
      out.u8(DELETE).sized(key);
    }
  }

  public void deleteRange(byte[] from, byte[] to) {
    if (Arrays.compareUnsigned(from, to) < 0 && hasRoom((long) from.length + to.length)) {
      out.u8(DELETE_RANGE).sized(from).sized(to);
    }
  }

  /** About their size. */
  public long bytes() {
    return bytes;
  }

  /** Null if they are too large. It lasts until {@link #clear}. */
  public @Nullable ByteWriter all() {
    return bytes > MAX_BYTES ? null : out;
  }

  public void clear() {
    out = out.size() > KEPT_BYTES ? new ByteWriter() : out;
    out.clear();
    bytes = 0;
  }

  static void redoEach(byte[] writes, int from, int to, Store store) {
    ByteReader in = new ByteReader(writes);
    for (in.skip(from); in.position() < to; ) {
      switch (in.u8()) {
        case PUT -> store.put(in.sized(), in.sized());
        case DELETE -> store.delete(in.sized());
        default -> store.deleteRange(in.sized(), in.sized());
      }
    }
  }

  public static int count(byte[] writes, int from, int to) {
    ByteReader in = new ByteReader(writes);
    int count = 0;
    for (in.skip(from); in.position() < to; count++) {
      for (int fields = in.u8() == DELETE ? 1 : 2; fields > 0; fields--) {
        in.skip(in.count(in.remaining()));
      }
    }
    return count;
  }

  private boolean hasRoom(long fields) {
    bytes += fields + 3;
    return bytes <= MAX_BYTES;
  }
}
