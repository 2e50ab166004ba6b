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
 * @param number counts the replies to this island; 0 in format 1
 * @param late how many {@link LateReply late replies} the digests in its seals include
 */
record Reply(
    long epoch,
    long time,
    boolean current,
    List<Section> sections,
    List<Name> homeless,
    long number,
    long late) {
  private static final int NUMBERED_FORMAT = 2;

  /** A reply that gets its numbers when it is sent. */
  Reply(long epoch, long time, boolean current, List<Section> sections, List<Name> homeless) {
    this(epoch, time, current, sections, homeless, 0, 0);
  }

  static Reply read(byte[] letter) {
    ByteReader in = new ByteReader(letter);
    int format = in.u8();
    if (format != 1 && format != NUMBERED_FORMAT) {
      throw new MalformedException("a reply is in an unknown format");
    }
    return new Reply(
        in.varint(),
        in.varint(),
        in.u8() != 0,
        Section.readList(in, () -> Section.read(in)),
        Section.readList(in, () -> Name.fromWire(in.sized())),
        format == 1 ? 0 : in.varint(),
        format == 1 ? 0 : in.varint());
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
  void send(Post post, Subscriber to) {
    Counts written = to.written;
    boolean numbered = post.format(to.island) > 1;
    byte[] letter =
        (numbered
                ? new Reply(
                    epoch, time, current, sections, homeless, written.replies + 1, written.late)
                : this)
            .toBytes();
    if (letter.length <= Post.MAX_LETTER_BYTES) {
      post.send(to.island, Post.Channel.REPLY, letter);
      if (numbered) {
        written.replies++;
        written.save();
      }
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
    new Reply(epoch, time, false, parts.subList(0, half), List.of()).send(post, to);
    new Reply(epoch, time, current, parts.subList(half, parts.size()), homeless).send(post, to);
  }

  byte[] toBytes() {
    ByteWriter out =
        new ByteWriter()
            .u8(number == 0 ? 1 : NUMBERED_FORMAT)
            .varint(epoch)
            .varint(time)
            .u8(current ? 1 : 0);
    out.varint(sections.size());
    sections.forEach(section -> section.write(out));
    out.varint(homeless.size());
    homeless.forEach(name -> out.sized(name.wire()));
    return (number == 0 ? out : out.varint(number).varint(late)).toBytes();
  }
}
