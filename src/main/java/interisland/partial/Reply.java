package interisland.partial;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.dns.Name;
import java.util.List;

/**
 * A letter on the REPLY channel.
 *
 * @param epoch the origin's
 * @param time when the origin wrote it
 * @param current whether the origin had nothing more to tell about any subscribed name
 * @param homeless requested names that the origin cannot serve
 */
record Reply(long epoch, long time, boolean current, List<Section> sections, List<Name> homeless) {
  private static final int FORMAT = 1;

  static Reply read(byte[] letter) {
    ByteReader in = new ByteReader(letter);
    if (in.u8() != FORMAT) {
      throw new MalformedException("a reply is in an unknown format");
    }
    return new Reply(
        in.varint(),
        in.varint(),
        in.u8() != 0,
        Section.readList(in, () -> Section.read(in)),
        Section.readList(in, () -> Name.fromWire(in.sized())));
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter().u8(FORMAT).varint(epoch).varint(time).u8(current ? 1 : 0);
    out.varint(sections.size());
    sections.forEach(section -> section.write(out));
    out.varint(homeless.size());
    homeless.forEach(name -> out.sized(name.wire()));
    return out.toBytes();
  }
}
