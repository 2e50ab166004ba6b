package interisland.dtn.bundle;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The checks that a block may end with. */
public enum Crc {
  NONE(0),
  /** CRC-16/X-25. */
  CRC16(2),
  CRC32C(4);

  private static final char[] X25 = x25Table();

  private final int width;

  Crc(int width) {
    this.width = width;
  }

  static Crc ofType(long type) {
    if (type < 0 || type > 2) {
      throw new MalformedException("unknown CRC type " + type);
    }
    return values()[(int) type];
  }

  int type() {
    return width / 2;
  }

  /** How many items this checksum adds to its block's array. */
  int items() {
    return this == NONE ? 0 : 1;
  }

  /** Ends the block, which is all that the writer holds, and returns its bytes. */
  byte[] finish(ByteWriter block) {
    if (this == NONE) {
      return block.toBytes();
    }
    byte[] bytes = Items.write(block, Items.BYTES, width).raw(new byte[width]).toBytes();
    return ByteBuffer.wrap(bytes)
        .put(bytes.length - width, compute(bytes, 0, bytes.length - width, bytes.length))
        .array();
  }

  /**
   * Reads the rest of a block, and checks the field against the block as it was received.
   *
   * @param indefinite whether the block's array has a closing byte, which the CRC covers too
   */
  void check(ByteReader in, byte[] bytes, int blockStart, boolean indefinite) {
    if (this != NONE && Items.read(in, Items.BYTES) != width) {
      throw new MalformedException("a block's CRC is wrong");
    }
    int fieldStart = in.position();
    byte[] field = in.raw(width);
    if (indefinite && in.u8() != Items.CLOSE) {
      throw new MalformedException("a block has too many items");
    }
    if (this != NONE
        && !Arrays.equals(field, compute(bytes, blockStart, fieldStart, in.position()))) {
      throw new MalformedException("a block's CRC is wrong");
    }
  }

  /** The CRC of a block, with its own field taken as zero. */
  private byte[] compute(byte[] bytes, int start, int fieldStart, int end) {
    int fieldEnd = fieldStart + width;
    if (this == CRC32C) {
      var crc = new java.util.zip.CRC32C();
      crc.update(bytes, start, fieldStart - start);
      crc.update(new byte[width]);
      crc.update(bytes, fieldEnd, end - fieldEnd);
      return ByteBuffer.allocate(width).putInt((int) crc.getValue()).array();
    }
    int crc = 0xffff;
    for (int at = start; at < end; at++) {
      crc = (crc >>> 8) ^ X25[(crc ^ (at < fieldStart || at >= fieldEnd ? bytes[at] : 0)) & 0xff];
    }
    return ByteBuffer.allocate(width).putShort((short) ~crc).array();
  }

  private static char[] x25Table() {
    char[] table = new char[256];
    for (int i = 0; i < table.length; i++) {
      int crc = i;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        crc = (crc >>> 1) ^ ((crc & 1) * 0x8408);
      }
      table[i] = (char) crc;
    }
    return table;
  }
}
