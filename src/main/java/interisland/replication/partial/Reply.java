package interisland.replication.partial;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import java.util.List;

/**
 * A message on the REPLY channel.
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
    List<ReplySection> sections,
    List<Name> homeless,
    long number,
    long late) {
  private static final int NUMBERED_FORMAT = 2;

  /** A reply that gets its numbers when it is sent. */
  Reply(long epoch, long time, boolean current, List<ReplySection> sections, List<Name> homeless) {
    this(epoch, time, current, sections, homeless, 0, 0);
  }

  static Reply read(byte[] message) {
    ByteReader in = new ByteReader(message);
    int format = in.u8();
    if (format != 1 && format != NUMBERED_FORMAT) {
      throw new MalformedException("a reply is in an unknown format");
    }
    return new Reply(
        in.varint(),
        in.varint(),
        in.u8() != 0,
        ReplySection.readList(in, () -> ReplySection.read(in)),
        ReplySection.readList(in, () -> Name.fromWire(in.sized())),
        format == 1 ? 0 : in.varint(),
        format == 1 ? 0 : in.varint());
  }

  boolean suitsFormat1() {
    return sections.stream()
        .flatMap(section -> section.items().stream())
        .allMatch(item -> ReplySection.suitsFormat1(item.verdict()));
  }

  static long epochOf(byte[] message) {
    ByteReader in = new ByteReader(message);
    in.skip(1);
    return in.varint();
  }

  /** Sends it, in halves if it is too long for one message. No one item is. */
  void send(Transport post, NameSubscriber to) {
    RequestCounts written = to.written;
    boolean numbered = post.format(to.island) > 1;
    byte[] message =
        (numbered
                ? new Reply(
                    epoch, time, current, sections, homeless, written.replies + 1, written.late)
                : this)
            .toBytes();
    if (message.length <= Transport.MAX_MESSAGE_BYTES) {
      post.send(to.island, Transport.Channel.REPLY, message);
      if (numbered) {
        written.replies++;
        written.save();
      }
      return;
    }
    List<ReplySection> parts = sections;
    if (parts.size() == 1) {
      ReplySection whole = parts.getFirst();
      List<ReplySection.Item> items = whole.items();
      int half = items.size() / 2;
      parts =
          List.of(
              new ReplySection(whole.apex(), whole.fresh(), items.subList(0, half), null),
              new ReplySection(
                  whole.apex(), false, items.subList(half, items.size()), whole.end()));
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
