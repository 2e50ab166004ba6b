package interisland.partial;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.dns.Name;
import java.util.ArrayList;
import java.util.List;

/**
 * One entry of a letter on the REQUEST channel.
 *
 * @param apex for {@link Kind#FORGET}, the zone whose verdict is no longer wanted; else the root
 */
record Request(Kind kind, Name name, Name apex) {
  static final int FORMAT = 1;

  /** What is wanted. The order is part of the link format. */
  enum Kind {
    /** Subscribe to the name, and reply even if it is subscribed already. */
    ASK,
    FORGET,
    /** Subscribe to the name. An origin tells itself so when a name moves to another zone. */
    FOLLOW
  }

  static Request of(Kind kind, Name name) {
    return new Request(kind, name, Name.ROOT);
  }

  @SuppressWarnings("EnumOrdinal") // the order is the format
  static Request read(ByteReader in) {
    Kind kind = Kind.values()[in.count(Kind.values().length - 1)];
    Name name = Name.fromWire(in.sized());
    return new Request(kind, name, kind == Kind.FORGET ? Name.fromWire(in.sized()) : Name.ROOT);
  }

  static List<Request> readLetter(byte[] letter) {
    ByteReader in = new ByteReader(letter);
    if (in.u8() != FORMAT) {
      throw new MalformedException("a request is in an unknown format");
    }
    List<Request> requests = new ArrayList<>();
    while (in.remaining() > 0) {
      requests.add(read(in));
    }
    return requests;
  }

  @SuppressWarnings("EnumOrdinal") // the order is the format
  byte[] toBytes() {
    ByteWriter out = new ByteWriter().varint(kind.ordinal()).sized(name.wire());
    return (kind == Kind.FORGET ? out.sized(apex.wire()) : out).toBytes();
  }
}
