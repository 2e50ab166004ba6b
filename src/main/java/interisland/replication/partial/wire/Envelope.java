package interisland.replication.partial.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Says which origin's names a message is about, and in which <em>term</em>. An island asks one
 * <em>source</em> for each origin's names, and begins a term when it changes that source. Messages
 * between an island and an origin that it has never left are of term 0, and have no envelope.
 * Version 0.6 ignores an envelope that asks, and so is never sent one that answers.
 */
public record Envelope(Kind kind, String origin, long term, byte[] body) {
  /** No other message begins so. A reply begins with a number, which is never padded. */
  private static final byte[] MARK = {(byte) 0x84, 0};

  /** The room that a message must leave for its envelope. */
  public static final int MAX_HEAD_BYTES = 128;

  /** What it is for. The order is part of the link format. */
  public enum Kind {
    /** Holds requests or a receipt. */
    ASKING,
    /** Holds a reply or a late reply. */
    ANSWERING,
    /** From the asker: the term is over. */
    LEAVE,
    /** From a hub: the term is over, so ask the origin. */
    GO_ROUND,
    /** Asks whether the other island would be a source. It has no term, nor have its answers. */
    INQUIRY,
    WILLING,
    UNWILLING
  }

  public Envelope(Kind kind, String origin, long term) {
    this(kind, origin, term, new byte[0]);
  }

  /** Null if the message has no envelope. */
  @SuppressWarnings("EnumOrdinal") // the order is the format
  public static @Nullable Envelope read(byte[] message) {
    if (message.length < MARK.length || message[0] != MARK[0] || message[1] != MARK[1]) {
      return null;
    }
    ByteReader in = new ByteReader(message);
    in.skip(MARK.length);
    Kind kind = Kind.values()[in.count(Kind.values().length - 1)];
    return new Envelope(kind, in.text(), in.varint(), in.raw(in.remaining()));
  }

  /** The message as it is sent in this term. */
  public static byte[] around(Kind kind, String origin, long term, byte[] body) {
    return term == 0 ? body : new Envelope(kind, origin, term, body).toBytes();
  }

  @SuppressWarnings("EnumOrdinal") // the order is the format
  public byte[] toBytes() {
    return new ByteWriter()
        .raw(MARK)
        .varint(kind.ordinal())
        .text(origin)
        .varint(term)
        .raw(body)
        .toBytes();
  }
}
