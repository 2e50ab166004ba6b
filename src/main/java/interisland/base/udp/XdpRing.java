package interisland.base.udp;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;

/**
 * One of the four rings that an AF_XDP socket shares with the kernel. This process is either its
 * only producer or its only consumer. The counters wrap.
 */
final class XdpRing {
  static final int SOL_XDP = 283;
  private static final int XDP_MMAP_OFFSETS = 1;
  private static final int OFFSET_WORDS = 4;
  private static final VarHandle COUNTER = JAVA_INT.varHandle().withInvokeExactBehavior();

  /** A ring's constants in {@code linux/if_xdp.h}. */
  enum Kind {
    RECEIVED(2, 0, 0, 2),
    TO_SEND(3, 1, 0x8000_0000L, 2),
    TO_FILL(5, 2, 0x1_0000_0000L, 1),
    SENT(6, 3, 0x1_8000_0000L, 1);

    private final int option;
    private final int place;
    private final long page;
    private final int entryWords;

    Kind(int option, int place, long page, int entryWords) {
      this.option = option;
      this.place = place;
      this.page = page;
      this.entryWords = entryWords;
    }
  }

  private final MemorySegment memory;
  private final long producer;
  private final long consumer;
  private final ByteBuffer entries;
  private final int entryBytes;
  private final int mask;

  /** The size must be a power of two. */
  XdpRing(int socket, Kind kind, int size) throws IOException {
    UdpSocket.set(socket, SOL_XDP, kind.option, size);
    long start;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment offsets = arena.allocate(JAVA_LONG, (long) OFFSET_WORDS * Kind.values().length);
      long length = arena.allocateFrom(JAVA_INT, (int) offsets.byteSize()).address();
      Linux.call("getsockopt", socket, SOL_XDP, XDP_MMAP_OFFSETS, offsets.address(), length);
      long first = (long) OFFSET_WORDS * kind.place;
      producer = offsets.getAtIndex(JAVA_LONG, first);
      consumer = offsets.getAtIndex(JAVA_LONG, first + 1);
      start = offsets.getAtIndex(JAVA_LONG, first + 2);
    }
    entryBytes = kind.entryWords * Long.BYTES;
    mask = size - 1;
    memory = Linux.mapShared(socket, kind.page, start + (long) size * entryBytes);
    entries = Buffers.of(memory.asSlice(start));
  }

  int produced() {
    return (int) COUNTER.getAcquire(memory, producer);
  }

  int consumed() {
    return (int) COUNTER.getAcquire(memory, consumer);
  }

  void produceUpTo(int count) {
    COUNTER.setRelease(memory, producer, count);
  }

  void consumeUpTo(int count) {
    COUNTER.setRelease(memory, consumer, count);
  }

  long address(int count) {
    return entries.getLong(entry(count));
  }

  int length(int count) {
    return entries.getInt(entry(count) + Long.BYTES);
  }

  void setAddress(int count, long address) {
    entries.putLong(entry(count), address);
  }

  void setLength(int count, int length) {
    entries.putInt(entry(count) + Long.BYTES, length);
  }

  /** Nothing may use the ring afterwards. */
  void unmap() throws IOException {
    Linux.call("munmap", memory.address(), memory.byteSize());
  }

  private int entry(int count) {
    return (count & mask) * entryBytes;
  }
}
