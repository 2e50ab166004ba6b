package interisland.base.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote. Reading past the end throws {@link MalformedException}. */
public final class ByteReader {
  private final byte[] bytes;
  private int at;

  public ByteReader(byte[] bytes) {
    this.bytes = bytes;
  }

  public int u8() {
    return bytes[skip(1)] & 0xff;
  }

  public int u16() {
    return u8() << 8 | u8();
  }

  public int u32() {
    return u16() << 16 | u16();
  }

  public long u64() {
    return (long) u32() << 32 | Integer.toUnsignedLong(u32());
  }

  public long varint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = u8();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedException("a number is longer than 64 bits");
  }

  /** A varint from 0 to the limit. */
  public int count(int limit) {
    long value = varint();
    if (value < 0 || value > limit) {
      throw new MalformedException("a count of " + value + " is over its limit of " + limit);
    }
    return (int) value;
  }

  public byte[] raw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }

  public byte[] sized() {
    return raw(count(remaining()));
  }

  /** As {@link #sized}, but the bytes stay where they are, between its position and its limit. */
  public ByteBuffer sizedInPlace() {
    int length = count(remaining());
    return ByteBuffer.wrap(bytes, skip(length), length);
  }

  public String text() {
    return new String(sized(), UTF_8);
  }

  public int position() {
    return at;
  }

  public int remaining() {
    return bytes.length - at;
  }

  /** Passes over bytes, and returns where they start. */
  public int skip(int length) {
    if (length < 0 || length > remaining()) {
      throw new MalformedException("the data ends early");
    }
    at += length;
    return at - length;
  }
}
