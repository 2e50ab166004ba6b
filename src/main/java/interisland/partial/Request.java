package interisland.partial;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.dns.Name;
import java.util.ArrayList;
import java.util.List;

/**
 * One entry of a request message. Format 1 has no {@link Kind#RESEND}, and no turn but the last.
 *
 * @param apex for {@link Kind#FORGET}, the zone whose verdict is no longer wanted; else the root
 */
record Request(Kind kind, Name name, Name apex, Turn turn) {
  private static final int TIMED_FORMAT = 2;
  private static final int KIND_BITS = 2;
  private static final int KIND_MASK = (1 << KIND_BITS) - 1;

  /** What is wanted. The order is part of the link format. */
  enum Kind {
    /** Subscribe to the name, and reply even if it is subscribed already. */
    ASK,
    FORGET,
    /** Subscribe to the name. An origin tells itself so when a name moves to another zone. */
    FOLLOW,
    /** The name is an apex. Send every subscribed name of its zone afresh. */
    RESEND
  }

  static Request of(Kind kind, Name name, Turn turn) {
    return new Request(kind, name, Name.ROOT, turn);
  }

  Request withoutTurn() {
    return new Request(kind, name, apex, Turn.LAST);
  }

  @SuppressWarnings("EnumOrdinal") // the order is the format
  static Request read(ByteReader in) {
    int first = in.u8();
    int level = (first >> KIND_BITS) - 1;
    if (level >= Turn.LEVELS) {
      throw new MalformedException("a request has an unknown turn");
    }
    Kind kind = Kind.values()[first & KIND_MASK];
    Turn turn = level < 0 ? Turn.LAST : new Turn(level, in.count(Turn.HEAVIEST));
    Name name = Name.fromWire(in.sized());
    Name apex = kind == Kind.FORGET ? Name.fromWire(in.sized()) : Name.ROOT;
    return new Request(kind, name, apex, turn);
  }

  /** A request message. Its time is the asker's, and 0 in format 1. */
  record Letter(long time, List<Request> requests) {}

  static ByteWriter startLetter(int format, long time) {
    ByteWriter letter = new ByteWriter().u8(format == 1 ? 1 : TIMED_FORMAT);
    return format == 1 ? letter : letter.varint(time);
  }

  static Letter readLetter(byte[] letter) {
    ByteReader in = new ByteReader(letter);
    int format = in.u8();
    if (format != 1 && format != TIMED_FORMAT) {
      throw new MalformedException("a request is in an unknown format");
    }
    long time = format == 1 ? 0 : in.varint();
    List<Request> requests = new ArrayList<>();
    while (in.remaining() > 0) {
      requests.add(read(in));
    }
    return new Letter(time, requests);
  }

  @SuppressWarnings("EnumOrdinal") // the order is the format
  byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    if (turn.equals(Turn.LAST)) {
      out.u8(kind.ordinal());
    } else {
      out.u8(kind.ordinal() | (turn.level() + 1) << KIND_BITS).varint(turn.weight());
    }
    out.sized(name.wire());
    return (kind == Kind.FORGET ? out.sized(apex.wire()) : out).toBytes();
  }
}
