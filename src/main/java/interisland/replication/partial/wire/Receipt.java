package interisland.replication.partial.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;

/**
 * Tells an origin that its replies up to this number have been applied. The stream's own
 * acknowledgement says only that they are stored.
 */
public record Receipt(long number) {
  /** A receipt's first byte. Requests share the channel. */
  public static final int TAG = 0x83;

  public static Receipt read(byte[] message) {
    ByteReader in = new ByteReader(message);
    in.skip(1);
    return new Receipt(in.varint());
  }

  public byte[] toBytes() {
    return new ByteWriter().u8(TAG).varint(number).toBytes();
  }
}
