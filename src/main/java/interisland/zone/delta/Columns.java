package interisland.zone.delta;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Compression;
import java.util.Arrays;

/** A script's fields as they are written, one stream for each {@link Column}. */
final class Columns {
  private static final int LEVEL = 16;
  private static final int LARGE_LEVEL = 9;
  private static final int LARGE_BYTES = 1 << 20;
  private static final int WORTH_COMPRESSING = 24;
  private static final int WORTH_PROBING = 64 << 10;

  private final ByteWriter[] streams = new ByteWriter[Column.COUNT];

  Columns() {
    Arrays.setAll(streams, column -> new ByteWriter());
  }

  @SuppressWarnings("EnumOrdinal") // the order is the format
  ByteWriter get(Column column) {
    return streams[column.ordinal()];
  }

  /** Moves the fields out in the plain form that history keeps, and {@link #append} reads. */
  void drain(ByteWriter out) {
    for (int column = 0; column < streams.length; column++) {
      if (streams[column].size() > 0) {
        writePlain(out, column, streams[column].array(), 0, streams[column].size());
        streams[column].clear();
      }
    }
  }

  static void writePlain(ByteWriter out, int column, byte[] fields, int from, int length) {
    out.u8(column).varint(length).raw(fields, from, length);
  }

  void append(byte[] drained) {
    ByteReader in = new ByteReader(drained);
    while (in.remaining() > 0) {
      ByteWriter stream = streams[in.u8()];
      int length = in.count(in.remaining());
      stream.raw(drained, in.skip(length), length);
    }
  }

  /** Packs a part of a zone's copy, where the time to read it counts for more than its size. */
  byte[] pack() {
    return PackedColumns.pack(fields(), Columns::compress, false);
  }

  /** As {@link #pack}, at one level of zstd's. */
  byte[] packAt(int level) {
    return PackedColumns.pack(
        fields(),
        (_, plain) -> plain.length < WORTH_COMPRESSING ? plain : Compression.compress(plain, level),
        false);
  }

  /** Packs transactions in as few bytes as it can. */
  byte[] packTightly() {
    return PackedColumns.pack(fields(), Columns::compress, true);
  }

  /** Where record data is mostly keys and signatures, a long search gains under 1%. */
  private static byte[] compress(Column column, byte[] plain) {
    if (plain.length < WORTH_COMPRESSING) {
      return plain;
    }
    if (column == Column.DATA && plain.length >= WORTH_PROBING) {
      byte[] quick = Compression.compress(plain, 1);
      if (quick.length > plain.length / 2) {
        return quick;
      }
    }
    return Compression.compress(plain, plain.length > LARGE_BYTES ? LARGE_LEVEL : LEVEL);
  }

  byte[][] fields() {
    return Arrays.stream(streams).map(ByteWriter::toBytes).toArray(byte[][]::new);
  }
}
