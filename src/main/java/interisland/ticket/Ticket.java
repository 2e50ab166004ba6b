package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;

/**
 * A ticket as it is stored. It holds no answer: that is read from the zones when it is fetched.
 *
 * @param place where it is in the log of the waiting tickets, or of the answered ones
 * @param number counts the island's tickets
 * @param stamp see {@link TicketIds#stamp}; or if its ID is derived, minus its era
 * @param awaited while it is pending, the name of its chain that is missing
 * @param seq its place in its inbox once it is answered, and 0 before
 * @param homeless the origin replied that it has no zone for the awaited name
 * @param answeredAt in elapsed time
 */
record Ticket(
    long place,
    long number,
    long stamp,
    TicketRequest application,
    Name awaited,
    long seq,
    boolean homeless,
    long answeredAt) {
  static Ticket read(long place, byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long number = in.varint();
    long answeredAt = in.varint();
    // An era follows a zero, which is no stamp.
    long positive = in.varint();
    long stamp = positive == 0 ? -in.varint() : positive;
    TicketRequest application = TicketRequest.read(in);
    long mark = in.varint();
    Name awaited = in.remaining() == 0 ? application.question().name() : Name.fromWire(in.sized());
    return new Ticket(
        place, number, stamp, application, awaited, mark >>> 1, (mark & 1) != 0, answeredAt);
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter().varint(number).varint(answeredAt);
    application.write(isDerived() ? out.u8(0).varint(-stamp) : out.varint(stamp));
    out.varint(seq << 1 | (homeless ? 1 : 0));
    return (awaited.equals(question().name()) ? out : out.sized(awaited.wire())).toBytes();
  }

  boolean isDerived() {
    return stamp < 0;
  }

  Question question() {
    return application.question();
  }

  boolean answered() {
    return seq != 0;
  }
}
