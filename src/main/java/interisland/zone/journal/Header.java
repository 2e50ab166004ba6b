package interisland.zone.journal;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Rr;
import interisland.zone.Head;

/**
 * What a search of a history needs to know of one block. Bytes count from the history's start.
 *
 * @param last the sequence after it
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
    byte[] steps) {
  static final int MAX_STEPS_BYTES = 1024;

  private static final int USUAL_BYTES = 192;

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
    return out.varint(pieces).raw(steps).toBytes();
  }

  static Header decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Header(
        new Head(in.varint(), in.varint(), in.sized(), in.sized()),
        in.varint(),
        in.varint(),
        in.varint(),
        in.u32(),
        Rr.read(in),
        in.remaining() == 0 ? 0 : in.count(Integer.MAX_VALUE),
        in.raw(in.remaining()));
  }
}
