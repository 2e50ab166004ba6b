package interisland.zone.journal;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Who made a transaction. It is no part of the hash chain, and never leaves the island.
 *
 * @param second of mission time
 * @param by the name of a key or a token
 * @param from the client's address
 */
public record Author(long second, String by, String from) {
  /** Adds to a block's list of authors, each of whom made the steps from this one to the next. */
  void write(ByteWriter authors, long step) {
    authors.varint(step).varint(second).text(by).text(from);
  }

  static @Nullable Author ofStep(byte[] authors, long step) {
    Author found = null;
    for (ByteReader in = new ByteReader(authors); in.remaining() > 0 && in.varint() <= step; ) {
      found = new Author(in.varint(), in.text(), in.text());
    }
    return found;
  }
}
