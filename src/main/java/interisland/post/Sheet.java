package interisland.post;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.link.Ranges;
import interisland.trust.Chain;
import java.util.List;

/**
 * What a parcel holds under its seal.
 *
 * @param epoch the sender's
 * @param theirEpoch the receiver's as the sender knows it, or 0 before it has heard any
 * @param format the highest that the sender reads, in bits that format 1 leaves 0 and ignores
 */
record Sheet(long epoch, long theirEpoch, int format, Body body) {
  private static final int VERSION = 1;
  private static final int COVER = 6;
  private static final int RECEIPT = 7;
  private static final int LAST = 0x08;
  private static final int RENEWED = 0x10;
  private static final int FORMAT_SHIFT = 5;

  /** The context in which sheets are sealed. */
  static byte[] context() {
    return new byte[] {'p', VERSION};
  }

  sealed interface Body {
    /** Whether the streams concerned began afresh when their sender met the receiver's epoch. */
    boolean renewed();
  }

  /** A piece of a letter. Pieces are numbered from 0 on each channel. */
  record Piece(boolean renewed, Post.Channel channel, long number, boolean last, byte[] bytes)
      implements Body {}

  /** The first piece of a letter, and what opens the enclosures that are its other pieces. */
  record Cover(Piece head, Chain chain) implements Body {
    @Override
    public boolean renewed() {
      return head.renewed();
    }
  }

  /**
   * For each channel, the pieces that are durable at the receiver, as {@link Ranges}, and how many
   * of its own pieces, from the first, it has had acknowledged.
   */
  record Receipt(boolean renewed, List<byte[]> channels, List<Long> settled) implements Body {}

  byte[] toBytes() {
    ByteWriter out = new ByteWriter().varint(epoch).varint(theirEpoch);
    int flags = (format - 1) << FORMAT_SHIFT;
    switch (body) {
      case Piece piece -> write(out, flags, piece);
      case Cover cover -> {
        cover.chain().write(out.u8(flags | COVER));
        write(out, 0, cover.head());
      }
      case Receipt receipt -> {
        out.u8(flags | (receipt.renewed() ? RENEWED : 0) | RECEIPT);
        receipt.channels().forEach(out::sized);
        receipt.settled().forEach(out::varint);
      }
    }
    return out.toBytes();
  }

  private static void write(ByteWriter out, int flags, Piece piece) {
    out.u8(
            flags
                | (piece.renewed() ? RENEWED : 0)
                | (piece.last() ? LAST : 0)
                | piece.channel().code())
        .varint(piece.number())
        .raw(piece.bytes());
  }

  static Sheet read(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long epoch = in.varint();
    long theirEpoch = in.varint();
    int flags = in.u8();
    boolean renewed = (flags & RENEWED) != 0;
    int format = 1 + (flags >> FORMAT_SHIFT);
    int kind = flags & RECEIPT;
    if (kind == RECEIPT) {
      List<byte[]> channels = Mail.CHANNELS.stream().map(_ -> in.sized()).toList();
      List<Long> settled = Mail.CHANNELS.stream().map(_ -> Ranges.number(in)).toList();
      return new Sheet(epoch, theirEpoch, format, new Receipt(renewed, channels, settled));
    }
    if (kind == COVER) {
      Chain chain = Chain.read(in, Mail.MAX_LETTER_PIECES);
      return new Sheet(epoch, theirEpoch, format, new Cover(readPiece(in.u8(), in), chain));
    }
    return new Sheet(epoch, theirEpoch, format, readPiece(flags, in));
  }

  private static Piece readPiece(int flags, ByteReader in) {
    if ((flags & RECEIPT) >= Mail.CHANNELS.size()) {
      throw new MalformedException("a piece is for an unknown channel");
    }
    return new Piece(
        (flags & RENEWED) != 0,
        Mail.CHANNELS.get(flags & RECEIPT),
        Ranges.number(in),
        (flags & LAST) != 0,
        in.raw(in.remaining()));
  }
}
