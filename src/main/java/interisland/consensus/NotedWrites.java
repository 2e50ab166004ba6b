package interisland.consensus;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * A store's writes, in order, for {@link Effects}. Each is a kind and two sized fields. Past a
 * limit they are only counted. The store's writer owns it.
 */
final class NotedWrites {
  private static final int MAX_BYTES = 3 << 20;
  private static final int KEPT_BYTES = 512 << 10;
  private static final int PUT = 0;
  private static final int DELETE = 1;
  private static final int DELETE_RANGE = 2;
  private static final byte[] NONE = {};

  private ByteWriter out = new ByteWriter();
  private long bytes;

  void put(byte[] key, byte[] value) {
    note(PUT, key, value);
  }

  void delete(byte[] key) {
    note(DELETE, key, NONE);
  }

  void deleteRange(byte[] from, byte[] to) {
    note(DELETE_RANGE, from, to);
  }

  long bytes() {
    return bytes;
  }

  /** Null if they are too large. It lasts until {@link #clear}. */
  @Nullable ByteWriter all() {
    return bytes > MAX_BYTES ? null : out;
  }

  void clear() {
    out = out.size() > KEPT_BYTES ? new ByteWriter() : out;
    out.clear();
    bytes = 0;
  }

  /** Reads a length, and makes that many bytes of writes. */
  static void redo(ByteReader in, Store store) {
    for (int end = in.count(in.remaining()) + in.position(); in.position() < end; ) {
      int kind = in.u8();
      byte[] key = in.sized();
      byte[] second = in.sized();
      switch (kind) {
        case PUT -> store.put(key, second);
        case DELETE -> store.delete(key);
        default -> store.deleteRange(key, second);
      }
    }
  }

  private void note(int kind, byte[] key, byte[] second) {
    bytes += key.length + 3L + second.length;
    if (bytes <= MAX_BYTES) {
      out.u8(kind).sized(key).sized(second);
    }
  }
}
