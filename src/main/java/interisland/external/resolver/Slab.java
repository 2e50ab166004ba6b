package interisland.external.resolver;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Numbered places of one size, at least four bytes, off the heap. It grows without copying, and the
 * collector frees it. One thread may use it.
 */
final class Slab {
  private static final int CHUNK_BITS = 10;
  private static final int NONE = -1;

  private final int bytes;
  private final List<MemorySegment> chunks = new ArrayList<>();
  private int used;

  /** The first of the places that were given back. Each names the next. */
  private int free = NONE;

  Slab(int bytes) {
    this.bytes = bytes;
  }

  /** Gives zeros. */
  static MemorySegment allocate(long bytes) {
    return Arena.ofAuto().allocate(bytes, Long.BYTES);
  }

  /** A place full of zeros. Until one is given back, they are numbered from 0 up. */
  int take() {
    if (free != NONE) {
      int place = free;
      free = getInt(place, 0);
      slice(place, bytes).fill((byte) 0);
      return place;
    }
    if (used >> CHUNK_BITS == chunks.size()) {
      chunks.add(allocate((long) bytes << CHUNK_BITS));
    }
    return used++;
  }

  void giveBack(int place) {
    setInt(place, 0, free);
    free = place;
  }

  MemorySegment slice(int place, int length) {
    return chunk(place).asSlice(offset(place, 0), length);
  }

  /** It is unsigned. */
  int getByte(int place, int field) {
    return Byte.toUnsignedInt(chunk(place).get(JAVA_BYTE, offset(place, field)));
  }

  void setByte(int place, int field, int value) {
    chunk(place).set(JAVA_BYTE, offset(place, field), (byte) value);
  }

  int getInt(int place, int field) {
    return chunk(place).get(JAVA_INT_UNALIGNED, offset(place, field));
  }

  void setInt(int place, int field, int value) {
    chunk(place).set(JAVA_INT_UNALIGNED, offset(place, field), value);
  }

  long getLong(int place, int field) {
    return chunk(place).get(JAVA_LONG_UNALIGNED, offset(place, field));
  }

  void setLong(int place, int field, long value) {
    chunk(place).set(JAVA_LONG_UNALIGNED, offset(place, field), value);
  }

  private MemorySegment chunk(int place) {
    return chunks.get(place >> CHUNK_BITS);
  }

  private long offset(int place, int field) {
    return (long) (place & ((1 << CHUNK_BITS) - 1)) * bytes + field;
  }
}
