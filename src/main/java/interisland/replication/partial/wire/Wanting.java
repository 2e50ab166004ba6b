package interisland.replication.partial.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import java.util.List;

/**
 * Says of which shared zones the asker wants every name, in place of its last such word. Version
 * 0.6 ignores it.
 */
public record Wanting(List<Name> apexes) {
  /** Its first byte. Requests share the channel. */
  public static final int TAG = 0x85;

  public static Wanting read(byte[] message) {
    ByteReader in = new ByteReader(message);
    in.skip(1);
    return new Wanting(ReplySection.readList(in, () -> Name.fromWire(in.sized())));
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().u8(TAG).varint(apexes.size());
    apexes.forEach(apex -> out.sized(apex.wire()));
    return out.toBytes();
  }
}
