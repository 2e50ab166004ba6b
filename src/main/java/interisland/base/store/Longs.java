package interisland.base.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A growing list of numbers, and their stored form. */
final class Longs {
  private static final long[] NONE = {};

  private long[] values = NONE;
  private int size;

  static long[] read(byte @Nullable [] row) {
    long[] values = new long[row == null ? 0 : row.length / Long.BYTES];
    if (row != null) {
      view(row).get(values);
    }
    return values;
  }

  static byte[] write(long[] values) {
    byte[] row = new byte[values.length * Long.BYTES];
    view(row).put(values);
    return row;
  }

  private static LongBuffer view(byte[] row) {
    return ByteBuffer.wrap(row).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
  }

  void add(long value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, Math.max(5, 4 * size));
    }
    values[size++] = value;
  }

  long get(int index) {
    return values[index];
  }

  int size() {
    return size;
  }

  long[] toArray() {
    return Arrays.copyOf(values, size);
  }
}
