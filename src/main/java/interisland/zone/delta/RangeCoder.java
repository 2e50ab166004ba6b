package interisland.zone.delta;

import interisland.base.codec.ByteWriter;
import java.util.Arrays;

/**
 * An arithmetic coder, in integers. Each method takes the value to write and returns the value that
 * was read, and a reader ignores the first. So a model is written once for both directions.
 */
final class RangeCoder {
  private static final int WIDTH = 56;
  private static final int REFILL_BYTES = 3;
  private static final int TOP_SHIFT = WIDTH - Byte.SIZE;
  private static final int CHANCE_BITS = 16;
  private static final int EVEN = 1 << (CHANCE_BITS - 1);

  /** Odds follow all the bits seen so far, and then about the last so many. */
  private static final int MEMORY = 255;

  private static final int[] STEPS = new int[MEMORY + 1];

  static {
    Arrays.setAll(STEPS, seen -> EVEN / (seen + 2));
  }

  private final boolean reading;
  private final byte[] in;
  private final ByteWriter out = new ByteWriter();
  private int position;
  private long range = 1L << WIDTH;

  /** A writer's start of the range, or how far into the range a reader's input lies. */
  private long point;

  private RangeCoder(boolean reading, byte[] in) {
    this.reading = reading;
    this.in = in;
  }

  static RangeCoder writer() {
    return new RangeCoder(false, new byte[0]);
  }

  /** Makes a reader. It cannot detect damage, as any bytes decode to some values. */
  static RangeCoder reader(byte[] bytes) {
    RangeCoder coder = new RangeCoder(true, bytes);
    for (int i = 0; i < WIDTH / Byte.SIZE; i++) {
      coder.shift();
    }
    return coder;
  }

  boolean isReading() {
    return reading;
  }

  /**
   * Codes a bit by the odds at this place, and updates them. An entry holds the chance of a set
   * bit, less a half, above a byte that counts the bits seen. So a new array knows nothing.
   */
  boolean bit(boolean value, int[] odds, int place) {
    int lean = odds[place] >> Byte.SIZE;
    int seen = odds[place] & MEMORY;
    long split = (range >>> CHANCE_BITS) * (EVEN + lean);
    boolean bit = reading ? point < split : value;
    if (bit) {
      narrow(0, split);
      lean += ((EVEN - lean) * STEPS[seen]) >> (CHANCE_BITS - 1);
    } else {
      narrow(split, range - split);
      lean -= ((EVEN + lean) * STEPS[seen]) >> (CHANCE_BITS - 1);
    }
    odds[place] = lean << Byte.SIZE | Math.min(MEMORY, seen + 1);
    return bit;
  }

  /** Codes one of so many values, at most 2 ^ 24, that are equally likely. */
  int uniform(int value, int count) {
    long part = range / count;
    int result = reading ? (int) Math.min(count - 1, point / part) : value;
    narrow(result * part, result == count - 1 ? range - result * part : part);
    return result;
  }

  /**
   * Cuts the range into so many equal parts, at most 2 ^ 24, of which the caller must then {@link
   * #take} some.
   */
  void divide(int parts) {
    range /= parts;
    if (reading) {
      point = Math.min(point, range * parts - 1); // only damaged input lies past the last part
    }
  }

  /** Whether a reader's input lies in the first so many parts. */
  boolean isWithin(int parts) {
    return point < range * parts;
  }

  void take(int first, int count) {
    narrow(first * range, count * range);
  }

  /**
   * Codes a number from 0 to {@code most} as that many bits. They have odds of their own at so many
   * places from the first, and further bits share the last place.
   */
  int unary(int value, int most, int[] odds, int first, int places) {
    int result = 0;
    while (result < most && bit(result < value, odds, first + Math.min(result, places - 1))) {
      result++;
    }
    return result;
  }

  /** Ends the writing. */
  byte[] finish() {
    while (range < 1L << TOP_SHIFT) {
      widen(1);
    }
    narrow((1L << TOP_SHIFT) - 1, range); // a reader takes the bytes after the last for zeros
    shift();
    return out.toBytes();
  }

  private void narrow(long from, long size) {
    point += reading ? -from : from;
    range = size;
    if (point >>> WIDTH != 0) {
      carry();
    }
    if (range < 1L << (WIDTH - REFILL_BYTES * Byte.SIZE)) {
      widen(REFILL_BYTES);
    }
  }

  private void carry() {
    point -= 1L << WIDTH;
    int at = out.size() - 1;
    while (++out.array()[at] == 0) {
      at--;
    }
  }

  private void widen(int bytes) {
    range <<= bytes * Byte.SIZE;
    for (int i = 0; i < bytes; i++) {
      shift();
    }
  }

  private void shift() {
    if (reading) {
      point = point << Byte.SIZE | (position < in.length ? in[position++] & 0xff : 0);
    } else {
      out.u8((int) (point >>> TOP_SHIFT));
      point = (point << Byte.SIZE) & ((1L << WIDTH) - 1);
    }
  }
}
