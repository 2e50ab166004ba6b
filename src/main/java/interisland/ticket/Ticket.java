package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;

/**
 * A ticket as it is stored. It holds no answer: that is read from the zones when it is fetched.
 *
 * @param number counts the island's tickets
 * @param stamp the island's epoch when it was issued; or if its ID is derived, minus its era
 * @param awaited while it is pending, the name of its chain that is missing
 * @param seq its place in its inbox once it is answered, and 0 before
 * @param homeless the origin replied that it has no zone for the awaited name
 */
record Ticket(
    long number, long stamp, TicketRequest application, Name awaited, long seq, boolean homeless) {
  static Ticket read(long number, byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long stamp = readStamp(in);
    TicketRequest application = TicketRequest.read(in);
    long mark = in.varint();
    Name awaited = in.remaining() == 0 ? application.question().name() : Name.fromWire(in.sized());
    return new Ticket(number, stamp, application, awaited, mark >>> 1, (mark & 1) != 0);
  }

  byte[] toBytes() {
    ByteWriter out = application.write(writeStamp());
    out.varint(seq << 1 | (homeless ? 1 : 0));
    return (awaited.equals(question().name()) ? out : out.sized(awaited.wire())).toBytes();
  }

  /** Reads a pending ticket from what {@link #toWaitingBytes} gave. */
  static Ticket readWaiting(long number, Name awaited, byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Ticket(number, readStamp(in), TicketRequest.read(in, awaited), awaited, 0, false);
  }

  /** A pending ticket, without its number and the awaited name. */
  byte[] toWaitingBytes() {
    return application.write(writeStamp(), awaited).toBytes();
  }

  /** An era follows a zero, which is no epoch. */
  private static long readStamp(ByteReader in) {
    long epoch = in.varint();
    return epoch == 0 ? -in.varint() : epoch;
  }

  private ByteWriter writeStamp() {
    return isDerived() ? new ByteWriter().u8(0).varint(-stamp) : new ByteWriter().varint(stamp);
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
