package interisland.zone.journal;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Rr;
import interisland.zone.Head;

/**
 * What a search of a history needs to know of one block. Bytes count from the history's start.
 *
 * @param last the sequence after it
 * @param authors see {@link Author#write}
 * @param steps the block itself if it is small, which spares the store a key; or else nothing
 */
record Header(
    Head before,
    long last,
    long bytesBefore,
    long bytesAfter,
    int serialAfter,
    Rr soaBefore,
    int pieces,
    byte[] authors,
    byte[] steps) {
  static final int MAX_STEPS_BYTES = 1024;

  private static final int USUAL_BYTES = 192;

  /** Added to the count of pieces if authors follow it. */
  private static final long HAS_AUTHORS = 1L << Integer.SIZE;

  Header shifted(long by) {
    return by == 0
        ? this
        : new Header(
            before.at(before.sequence() + by),
            last + by,
            bytesBefore,
            bytesAfter,
            serialAfter,
            soaBefore,
            pieces,
            authors,
            steps);
  }

  byte[] encode() {
    ByteWriter out =
        new ByteWriter(USUAL_BYTES + steps.length)
            .varint(before.epoch())
            .varint(before.sequence())
            .sized(before.chain())
            .sized(before.digest());
    soaBefore.write(out.varint(last).varint(bytesBefore).varint(bytesAfter).u32(serialAfter));
    if (authors.length == 0) {
      out.varint(pieces);
    } else {
      out.varint(HAS_AUTHORS + pieces).sized(authors);
    }
    return out.raw(steps).toBytes();
  }

  static Header decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Head before = new Head(in.varint(), in.varint(), in.sized(), in.sized());
    long last = in.varint();
    long bytesBefore = in.varint();
    long bytesAfter = in.varint();
    int serial = in.u32();
    Rr soa = Rr.read(in);
    long pieces = in.remaining() == 0 ? 0 : in.varint();
    byte[] authors = pieces >= HAS_AUTHORS ? in.sized() : new byte[0];
    return new Header(
        before,
        last,
        bytesBefore,
        bytesAfter,
        serial,
        soa,
        (int) pieces,
        authors,
        in.raw(in.remaining()));
  }
}
