package interisland.partial;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.dns.Name;
import interisland.post.Post;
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

  boolean suitsFormat1() {
    return sections.stream()
        .flatMap(section -> section.items().stream())
        .allMatch(item -> Section.suitsFormat1(item.verdict()));
  }

  static long epochOf(byte[] letter) {
    ByteReader in = new ByteReader(letter);
    in.skip(1);
    return in.varint();
  }

  /** Sends it, in halves if it is too long for one letter. No one item is. */
  void send(Post post, String island) {
    byte[] letter = toBytes();
    if (letter.length <= Post.MAX_LETTER_BYTES) {
      post.send(island, Post.Channel.REPLY, letter);
      return;
    }
    List<Section> parts = sections;
    if (parts.size() == 1) {
      Section whole = parts.getFirst();
      List<Section.Item> items = whole.items();
      int half = items.size() / 2;
      parts =
          List.of(
              new Section(whole.apex(), whole.fresh(), items.subList(0, half), null),
              new Section(whole.apex(), false, items.subList(half, items.size()), whole.end()));
    }
    int half = parts.size() / 2;
    new Reply(epoch, time, false, parts.subList(0, half), List.of()).send(post, island);
    new Reply(epoch, time, current, parts.subList(half, parts.size()), homeless).send(post, island);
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
