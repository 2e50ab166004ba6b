package interisland.zone.journal;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.Queue;

/** What is kept of one zone's history. Bytes count from its start. */
final class Extent {
  /**
   * What it takes to release a block.
   *
   * @param apart whether its steps are stored apart from its header
   * @param surcharged false if none of its steps has a surcharge
   */
  record Span(long last, long bytesAfter, int pieces, boolean apart, boolean surcharged) {}

  /** The first blocks after {@link #oldest}, as far as they have been read. It is not stored. */
  final Queue<Span> oldestBlocks = new ArrayDeque<>(0);

  long oldest;
  long oldestBytes;

  /**
   * The size of the whole history. The stored value may lag the last {@link Header}'s, but is 0
   * only if there is no header.
   */
  long bytes;

  /** Whether every serial has been one more than the last. */
  boolean regular = true;

  /** How many pieces of the next transaction there are. */
  int staged;

  /** How far the history has been renumbered. Its other rows keep their first numbers. */
  long shift;

  /** The number under which a sequence is stored. */
  long stored(long sequence) {
    return Math.max(0, sequence - shift);
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().varint(oldest).varint(oldestBytes).varint(bytes);
    out.u8(regular ? 1 : 0).varint(staged);
    return (shift == 0 ? out : out.u64(shift)).toBytes();
  }

  static Extent decode(byte[] stored) {
    ByteReader in = new ByteReader(stored);
    Extent extent = new Extent();
    extent.oldest = in.varint();
    extent.oldestBytes = in.varint();
    extent.bytes = in.varint();
    extent.regular = in.u8() == 1;
    extent.staged = in.remaining() == 0 ? 0 : in.count(Integer.MAX_VALUE);
    extent.shift = in.remaining() == 0 ? 0 : in.u64();
    return extent;
  }
}
