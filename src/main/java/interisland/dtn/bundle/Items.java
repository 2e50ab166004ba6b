package interisland.dtn.bundle;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.util.OptionalLong;

/** The part of CBOR that bundles use. Writes the shortest form. Numbers are unsigned 64-bit. */
final class Items {
  static final int UNSIGNED = 0;
  static final int BYTES = 2;
  static final int TEXT = 3;
  static final int ARRAY = 4;

  /** Opens an array of indefinite length. */
  static final int OPEN = 0x9f;

  static final int CLOSE = 0xff;

  private static final int MAJOR_SHIFT = 5;
  private static final int ONE_BYTE = 24;

  private Items() {}

  static ByteWriter write(ByteWriter out, int major, long value) {
    int head = major << MAJOR_SHIFT;
    if (value >>> 32 != 0) {
      return out.u8(head | (ONE_BYTE + 3)).u64(value);
    } else if (value > 0xffff) {
      return out.u8(head | (ONE_BYTE + 2)).u32((int) value);
    } else if (value > 0xff) {
      return out.u8(head | (ONE_BYTE + 1)).u16((int) value);
    } else if (value >= ONE_BYTE) {
      return out.u8(head | ONE_BYTE).u8((int) value);
    }
    return out.u8(head | (int) value);
  }

  static void writeNumbers(ByteWriter out, long... values) {
    for (long value : values) {
      write(out, UNSIGNED, value);
    }
  }

  static int major(int head) {
    return head >>> MAJOR_SHIFT;
  }

  /** The value of the item whose first byte has just been read. */
  static long value(ByteReader in, int head, int major) {
    if (major(head) != major) {
      throw new MalformedException("a CBOR item of type " + major(head) + " should be " + major);
    }
    int info = head & 0x1f;
    return switch (info - ONE_BYTE) {
      case 0 -> in.u8();
      case 1 -> in.u16();
      case 2 -> Integer.toUnsignedLong(in.u32());
      case 3 -> in.u64();
      case 4, 5, 6, 7 -> throw new MalformedException("a CBOR item has no definite length");
      default -> info;
    };
  }

  static long read(ByteReader in, int major) {
    return value(in, in.u8(), major);
  }

  static long number(ByteReader in) {
    return read(in, UNSIGNED);
  }

  /** The length of the array that is a block. Empty if it ends with {@link #CLOSE} instead. */
  static OptionalLong blockLength(ByteReader in) {
    int head = in.u8();
    return head == OPEN ? OptionalLong.empty() : OptionalLong.of(value(in, head, ARRAY));
  }

  static void expectPair(ByteReader in) {
    if (read(in, ARRAY) != 2) {
      throw new MalformedException("a CBOR array should have two items");
    }
  }

  /** The content of a string whose length has just been read. */
  static byte[] content(ByteReader in, long length) {
    return in.raw(Math.clamp(length, -1, Integer.MAX_VALUE));
  }
}
