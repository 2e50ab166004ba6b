package interisland.partial;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;

/** What an origin keeps about one island's partial replica of one zone. The state loop owns it. */
final class Served {
  /** How many names are subscribed. */
  long names;

  /** How many of them are marked, and await a look. */
  long marked;

  /** No section was sent yet. */
  boolean fresh = true;

  /** The island needs a seal. */
  boolean due;

  /** What the last seal said of the zone's {@link ZoneInfo}. */
  long staleAfterMs;

  long confirmedAt;

  static Served read(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Served served = new Served();
    served.names = in.varint();
    served.marked = in.varint();
    served.fresh = in.u8() != 0;
    served.due = in.u8() != 0;
    served.staleAfterMs = in.varint();
    served.confirmedAt = in.u64();
    return served;
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter().varint(names).varint(marked);
    return out.u8(fresh ? 1 : 0).u8(due ? 1 : 0).varint(staleAfterMs).u64(confirmedAt).toBytes();
  }
}
