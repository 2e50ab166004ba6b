package interisland.zone.delta;

import interisland.base.codec.MalformedException;

/**
 * A model's place in a column. A writer's column is full and a reader's is zeros. Both put back
 * what the coder gives them, so a model is written once for both directions.
 */
final class Field {
  private final byte[] bytes;
  private int at;

  Field(byte[] bytes) {
    this.bytes = bytes;
  }

  int remaining() {
    return bytes.length - at;
  }

  /** The byte that is this far ahead. */
  int peek(int ahead) {
    require(ahead < remaining());
    return bytes[at + ahead] & 0xff;
  }

  void put(int value) {
    require(at < bytes.length);
    bytes[at++] = (byte) value;
  }

  /** Codes the next byte in the contexts that the table has been given. */
  int code(RangeCoder coder, Frequencies table) {
    int value = table.code(coder, peek(0));
    bytes[at++] = (byte) value;
    return value;
  }

  static void require(boolean holds) {
    if (!holds) {
      throw new MalformedException("a segment's columns do not fit together");
    }
  }
}
