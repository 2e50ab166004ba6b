package interisland.base.udp;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Native memory that is touched for each datagram. It is reached through a buffer, since a segment
 * is slower until the optimising compiler has had its turn. See journal/cold-frames.md.
 */
final class Buffers {
  private Buffers() {}

  /** It is zeroed, has the machine's byte order, and is freed by the collector. */
  static ByteBuffer allocate(int bytes, int alignment) {
    return of(Arena.ofAuto().allocate(bytes, alignment));
  }

  static ByteBuffer of(MemorySegment memory) {
    return memory.asByteBuffer().order(ByteOrder.nativeOrder());
  }

  static long address(ByteBuffer buffer) {
    return MemorySegment.ofBuffer(buffer).address();
  }
}
