package interisland.replication.partial;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;

/**
 * Tells an origin that its replies up to this number have been applied. The stream's own
 * acknowledgement says only that they are stored.
 */
record Receipt(long number) {
  /** Its first byte. Requests share the channel, and start with their format. */
  static final int TAG = 0x83;

  static Receipt read(byte[] message) {
    ByteReader in = new ByteReader(message);
    in.skip(1);
    return new Receipt(in.varint());
  }

  byte[] toBytes() {
    return new ByteWriter().u8(TAG).varint(number).toBytes();
  }
}
