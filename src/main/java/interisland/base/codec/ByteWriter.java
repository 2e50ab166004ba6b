package interisland.base.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;

/** Builds a compact binary value. Fixed-width integers are big-endian, so they sort as keys. */
public final class ByteWriter {
  private static final int KEPT_BYTES = 1 << 20;

  private byte[] bytes;
  private int size;

  public ByteWriter() {
    this(64);
  }

  /** Starts with room for this many bytes. */
  public ByteWriter(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  public ByteWriter u8(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public ByteWriter u16(int value) {
    int at = extend(Short.BYTES);
    bytes[at] = (byte) (value >>> 8);
    bytes[at + 1] = (byte) value;
    return this;
  }

  public ByteWriter u32(int value) {
    return fixed(value, Integer.BYTES);
  }

  public ByteWriter u64(long value) {
    return fixed(value, Long.BYTES);
  }

  private ByteWriter fixed(long value, int length) {
    int at = extend(length);
    for (int i = 0; i < length; i++) {
      bytes[at + i] = (byte) (value >>> ((length - 1 - i) * Byte.SIZE));
    }
    return this;
  }

  /** Unsigned LEB128. */
  public ByteWriter varint(long value) {
    reserve(varintBytes(value));
    size = putVarint(bytes, size, value);
    return this;
  }

  public static int varintBytes(long value) {
    return (Long.SIZE - Long.numberOfLeadingZeros(value | 1) + 6) / 7;
  }

  /** Writes a {@link #varint} into an array, and returns where it ends. */
  public static int putVarint(byte[] into, int from, long value) {
    int at = from;
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      into[at++] = (byte) (rest | 0x80);
    }
    into[at] = (byte) rest;
    return at + 1;
  }

  /** Writes as {@link #sized} does into an array, and returns where that ends. */
  public static int putSized(byte[] into, int from, byte[] value, int offset, int length) {
    int at = putVarint(into, from, length);
    System.arraycopy(value, offset, into, at, length);
    return at + length;
  }

  public ByteWriter raw(byte[] value) {
    return raw(value, 0, value.length);
  }

  public ByteWriter raw(byte[] value, int offset, int length) {
    reserve(length);
    System.arraycopy(value, offset, bytes, size, length);
    size += length;
    return this;
  }

  /** The length, then the bytes. */
  public ByteWriter sized(byte[] value) {
    return varint(value.length).raw(value);
  }

  public ByteWriter sized(byte[] value, int offset, int length) {
    return varint(length).raw(value, offset, length);
  }

  public ByteWriter text(String value) {
    return sized(value.getBytes(UTF_8));
  }

  public int size() {
    return size;
  }

  /** Holds what was written, from its start. A later write may go to another array. */
  public byte[] array() {
    return bytes;
  }

  /** Adds bytes that the caller is to fill in, and returns where they start in {@link #array}. */
  public int extend(int length) {
    reserve(length);
    size += length;
    return size - length;
  }

  /** Drops what follows this many bytes. */
  public void cut(int length) {
    size = Objects.checkIndex(length, size + 1);
  }

  public void clear() {
    size = 0;
  }

  /**
   * As {@link #clear}, for a writer that lives long: it lets go of an array that has grown large.
   */
  public void release() {
    size = 0;
    if (bytes.length > KEPT_BYTES) {
      bytes = new byte[0];
    }
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  /** As {@link #toBytes}, for a writer that is not used again. A large last part is not copied. */
  public byte[] finish() {
    return size == bytes.length ? bytes : toBytes();
  }

  /** Makes room for this many more bytes at once, so that a large value is not grown in steps. */
  public void reserve(int more) {
    if (more > bytes.length - size) {
      grow(more);
    }
  }

  /** A method of its own, so that the compiler does not copy it into every write. */
  private void grow(int more) {
    bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, more), size + size / 2));
  }
}
