package interisland.zone;

import static interisland.zone.OffHeap.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * Reads and writes {@link OffHeap}'s memory by address. The quick compiler makes a kilobyte of slow
 * code of each use of a segment. These few methods are optimised early, and its code calls them.
 */
final class RawMemory {
  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private RawMemory() {}

  static int u8(long at) {
    return ALL.get(JAVA_BYTE, at) & 0xff;
  }

  static void putU8(long at, int value) {
    ALL.set(JAVA_BYTE, at, (byte) value);
  }

  /** Big-endian, as files have it. */
  static int u32(long at) {
    return ALL.get(INT, at);
  }

  static void putU32(long at, int value) {
    ALL.set(INT, at, value);
  }

  /** In the processor's own order. */
  static long u64(long at) {
    return ALL.get(JAVA_LONG_UNALIGNED, at);
  }

  static void putU64(long at, long value) {
    ALL.set(JAVA_LONG_UNALIGNED, at, value);
  }

  static void copyOut(long from, byte[] into, int at, int length) {
    MemorySegment.copy(ALL, JAVA_BYTE, from, into, at, length);
  }

  static void copyIn(byte[] from, long to, int length) {
    MemorySegment.copy(from, 0, ALL, JAVA_BYTE, to, length);
  }

  static void copy(long from, long to, int length) {
    MemorySegment.copy(ALL, from, ALL, to, length);
  }
}
