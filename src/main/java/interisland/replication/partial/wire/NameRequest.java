package interisland.replication.partial.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a request message. Format 1 has no {@link Kind#RESEND}, and no turn but the last.
 *
 * @param apex for {@link Kind#FORGET}, the zone whose verdict is no longer wanted; else the root
 * @param comparison makes a {@link Kind#RESEND} a question about the zone's history, in format 3
 */
public record NameRequest(
    Kind kind, Name name, Name apex, Turn turn, @Nullable Comparison comparison) {
  /** Goes before a comparison, which goes before its request. */
  private static final int COMPARISON_TAG = 0xff;

  private static final int TIMED_FORMAT = 2;
  private static final int KIND_BITS = 2;
  private static final int KIND_MASK = (1 << KIND_BITS) - 1;

  /** What is wanted. The order is part of the link format. */
  public enum Kind {
    /** Subscribe to the name, and reply even if it is subscribed already. */
    ASK,
    FORGET,
    /**
     * Subscribe to the name. An origin tells itself so when a name moves to another zone, and an
     * asker sends it for a name that it uses after a {@link #FORGET}.
     */
    FOLLOW,
    /** The name is an apex. Send every subscribed name of its zone afresh. */
    RESEND
  }

  public NameRequest(Kind kind, Name name, Name apex, Turn turn) {
    this(kind, name, apex, turn, null);
  }

  public static NameRequest of(Kind kind, Name name, Turn turn) {
    return new NameRequest(kind, name, Name.ROOT, turn);
  }

  @SuppressWarnings("EnumOrdinal") // the order is the format
  public static NameRequest read(ByteReader in) {
    int first = in.u8();
    Comparison comparison = first == COMPARISON_TAG ? Comparison.read(in) : null;
    first = comparison == null ? first : in.u8();
    int level = (first >> KIND_BITS) - 1;
    if (level >= Turn.LEVELS) {
      throw new MalformedException("a request has an unknown turn");
    }
    Kind kind = Kind.values()[first & KIND_MASK];
    Turn turn = level < 0 ? Turn.LAST : new Turn(level, in.count(Turn.HEAVIEST));
    Name name = Name.fromWire(in.sized());
    Name apex = kind == Kind.FORGET ? Name.fromWire(in.sized()) : Name.ROOT;
    return new NameRequest(kind, name, apex, turn, comparison);
  }

  /** A request message. Its time is the asker's, and 0 in format 1. */
  public record StreamMessage(long time, List<NameRequest> requests) {}

  public static ByteWriter startMessage(long time) {
    ByteWriter message = new ByteWriter().u8(TIMED_FORMAT);
    return message.varint(time);
  }

  public static StreamMessage readMessage(byte[] message) {
    ByteReader in = new ByteReader(message);
    int format = in.u8();
    if (format != 1 && format != TIMED_FORMAT) {
      throw new MalformedException("a request is in an unknown format");
    }
    long time = format == 1 ? 0 : in.varint();
    List<NameRequest> requests = new ArrayList<>();
    while (in.remaining() > 0) {
      requests.add(read(in));
    }
    return new StreamMessage(time, requests);
  }

  @SuppressWarnings("EnumOrdinal") // the order is the format
  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    if (comparison != null) {
      comparison.write(out.u8(COMPARISON_TAG));
    }
    if (turn.equals(Turn.LAST)) {
      out.u8(kind.ordinal());
    } else {
      out.u8(kind.ordinal() | (turn.level() + 1) << KIND_BITS).varint(turn.weight());
    }
    out.sized(name.wire());
    return (kind == Kind.FORGET ? out.sized(apex.wire()) : out).toBytes();
  }
}
