package interisland.ticket;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.dns.Name;

/**
 * A ticket as it is stored. It holds no answer: that is read from the zones when it is fetched.
 *
 * @param number counts the island's tickets
 * @param epoch the island's when it was issued
 * @param awaited while it is pending, the name of its chain that is missing
 * @param seq its place in its inbox once it is answered, and 0 before
 * @param homeless the origin replied that it has no zone for the awaited name
 */
record Ticket(
    long number, long epoch, Application application, Name awaited, long seq, boolean homeless) {
  static Ticket read(long number, byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long epoch = in.varint();
    Application application = Application.read(in);
    long mark = in.varint();
    Name awaited = in.remaining() == 0 ? application.question().name() : Name.fromWire(in.sized());
    return new Ticket(number, epoch, application, awaited, mark >>> 1, (mark & 1) != 0);
  }

  byte[] toBytes() {
    ByteWriter out = application.write(new ByteWriter().varint(epoch));
    out.varint(seq << 1 | (homeless ? 1 : 0));
    return (awaited.equals(question().name()) ? out : out.sized(awaited.wire())).toBytes();
  }

  /** Reads a pending ticket from what {@link #toWaitingBytes} gave. */
  static Ticket readWaiting(long number, Name awaited, byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Ticket(number, in.varint(), Application.read(in, awaited), awaited, 0, false);
  }

  /** A pending ticket, without its number and the awaited name. */
  byte[] toWaitingBytes() {
    return application.write(new ByteWriter().varint(epoch), awaited).toBytes();
  }

  Question question() {
    return application.question();
  }

  boolean answered() {
    return seq != 0;
  }
}
