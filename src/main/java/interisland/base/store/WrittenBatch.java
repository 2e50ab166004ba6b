package interisland.base.store;

import interisland.base.codec.ByteReader;
import interisland.base.codec.MalformedException;
import java.util.function.BiConsumer;

/** One batch of a {@link WriteAheadFile}. RocksDB numbers all writes, from 1. */
final class WrittenBatch {
  private final ByteReader in;
  private final long first;
  private final int count;

  WrittenBatch(byte[] bytes) {
    in = new ByteReader(bytes);
    first = Long.reverseBytes(in.u64());
    count = Integer.reverseBytes(in.u32());
  }

  long first() {
    return first;
  }

  /** The number of the write after its last. */
  long end() {
    return first + count;
  }

  /** Call it once. It deletes from the target, and leaves each put to the caller. */
  void redo(Store target, BiConsumer<byte[], byte[]> put) {
    while (in.remaining() > 0) {
      switch (in.u8()) {
        case NotedWrites.PUT -> put.accept(in.sized(), in.sized());
        case NotedWrites.DELETE -> target.delete(in.sized());
        case NotedWrites.DELETE_RANGE -> target.deleteRange(in.sized(), in.sized());
        default -> throw new MalformedException("an unknown kind of write in a write-ahead file");
      }
    }
  }
}
