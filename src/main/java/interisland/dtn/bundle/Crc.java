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

  /** How many items it adds to its block's array. */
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
        .put(bytes.length - width, compute(bytes, 0, bytes.length))
        .array();
  }

  /** Reads the field and checks it against the block as it was received. */
  void check(ByteReader in, byte[] bytes, int blockStart) {
    if (this != NONE
        && (Items.read(in, Items.BYTES) != width
            || !Arrays.equals(in.raw(width), compute(bytes, blockStart, in.position())))) {
      throw new MalformedException("a block's CRC is wrong");
    }
  }

  /** The CRC of a block, with the field at its end taken as zero. */
  private byte[] compute(byte[] bytes, int start, int end) {
    if (this == CRC32C) {
      var crc = new java.util.zip.CRC32C();
      crc.update(bytes, start, end - start - width);
      crc.update(new byte[width]);
      return ByteBuffer.allocate(width).putInt((int) crc.getValue()).array();
    }
    int crc = 0xffff;
    for (int at = start; at < end; at++) {
      crc = (crc >>> 8) ^ X25[(crc ^ (at < end - width ? bytes[at] : 0)) & 0xff];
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
