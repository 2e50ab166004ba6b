package interisland.replication.partial.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.replication.partial.wire.ReplySection.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * First verdicts that are very large, or are for requesters who await many, on the channel that
 * replies overtake. Each was true at its zone's last seal, and replies tell of any change since, so
 * it is true whenever it arrives unless they have spoken of its name.
 *
 * @param number counts the late replies to this island
 * @param after the number of the last reply before it
 * @param heard the time in the latest request that the origin had
 * @param sections none has an end
 * @param previous the {@link Reply#hash} of the last reply before it, or 0 if that is not stated
 */
public record LateReply(
    long number, long after, long heard, List<ReplySection> sections, long previous) {
  /** A late reply's first byte. Requests share the channel. */
  public static final int TAG = 0x82;

  public static LateReply read(byte[] message) {
    ByteReader in = new ByteReader(message);
    in.skip(1);
    return new LateReply(
        in.varint(),
        in.varint(),
        in.varint(),
        ReplySection.readAll(in),
        in.remaining() == 0 ? 0 : Integer.toUnsignedLong(in.u32()));
  }

  /** What this reply says of some of its names. */
  public LateReply only(Predicate<Name> chosen) {
    List<ReplySection> parts = new ArrayList<>();
    for (ReplySection section : sections) {
      List<Item> items = section.items().stream().filter(item -> chosen.test(item.name())).toList();
      if (!items.isEmpty()) {
        parts.add(new ReplySection(section.apex(), false, items, null));
      }
    }
    return new LateReply(number, after, heard, parts, previous);
  }

  /** Whether the name is an apex, and both of its zones speak of it. */
  public boolean hasTwoVerdicts(Name name) {
    return sections.stream().anyMatch(section -> section.apex().equals(name))
        && only(name::equals).sections.size() > 1;
  }

  public byte[] toBytes() {
    return toBytes(false);
  }

  /** Version 0.6 cannot read packed sections. */
  public byte[] toBytes(boolean packed) {
    ByteWriter out = new ByteWriter().u8(TAG).varint(number).varint(after).varint(heard);
    ReplySection.writeAll(out, sections, packed);
    return out.u32((int) previous).toBytes();
  }
}
