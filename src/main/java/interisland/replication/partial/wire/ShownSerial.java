package interisland.replication.partial.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;

/**
 * Tells the origin of a resolver's zone of a serial that this island showed while the zone had
 * another origin. Such a zone's serials are made up, so it moves past that one. Format 4.
 */
public record ShownSerial(Name apex, int serial) {
  /** Its first byte. Requests share the channel, and start with their format. */
  public static final int TAG = 0x84;

  public static ShownSerial read(byte[] message) {
    ByteReader in = new ByteReader(message);
    in.skip(1);
    return new ShownSerial(Name.fromWire(in.sized()), (int) in.u32());
  }

  public byte[] toBytes() {
    return new ByteWriter().u8(TAG).sized(apex.wire()).u32(serial).toBytes();
  }
}
