package interisland.dtn.bundle;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.util.OptionalLong;

/** A block after the primary one: the payload or an extension. */
public record Block(long type, long number, long flags, Crc crc, byte[] data) {
  public static final long PAYLOAD = 1;
  public static final long PREVIOUS_NODE = 6;
  public static final long AGE = 7;
  public static final long HOP_COUNT = 10;
  public static final long INTEGRITY = 11;
  public static final long CLASS_OF_SERVICE = 193;

  public static final long IN_EVERY_FRAGMENT = 0x01;
  public static final long DELETE_BUNDLE_IF_UNKNOWN = 0x04;
  public static final long DROP_IF_UNKNOWN = 0x10;

  private static final int FIXED_ITEMS = 5;

  boolean has(long flag) {
    return (flags & flag) != 0;
  }

  boolean isKnown() {
    return type == PAYLOAD || type == PREVIOUS_NODE || type == AGE || type == HOP_COUNT;
  }

  Block withData(byte[] other) {
    return new Block(type, number, flags, crc, other);
  }

  byte[] encode() {
    ByteWriter out = Items.write(new ByteWriter(), Items.ARRAY, FIXED_ITEMS + crc.items());
    Items.writeNumbers(out, type, number, flags, crc.type());
    return crc.finish(Items.write(out, Items.BYTES, data.length).raw(data));
  }

  static Block read(ByteReader in, byte[] bytes) {
    int start = in.position();
    OptionalLong items = Items.blockLength(in);
    long type = Items.number(in);
    long number = Items.number(in);
    long flags = Items.number(in);
    Crc crc = Crc.ofType(Items.number(in));
    if (items.isPresent() && items.getAsLong() != FIXED_ITEMS + crc.items()) {
      throw new MalformedException("a block has " + items.getAsLong() + " items");
    }
    byte[] data = Items.content(in, Items.read(in, Items.BYTES));
    crc.check(in, bytes, start, items.isEmpty());
    return new Block(type, number, flags, crc, data);
  }
}
