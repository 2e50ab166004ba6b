package interisland.zone.delta;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.Arrays;

/** A script's fields as they are written, one stream for each {@link Column}. */
final class Columns {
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
        streams[column].release();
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

  /** Packs a part of a zone's copy. */
  byte[] pack() {
    return PackedColumns.pack(fields(), PackedColumns::pack);
  }

  /** As {@link #pack}, at one level of zstd's. */
  byte[] packAt(int level) {
    return PackedColumns.pack(fields(), (_, plain) -> PackedColumns.packAt(level, plain));
  }

  byte[][] fields() {
    return Arrays.stream(streams).map(ByteWriter::toBytes).toArray(byte[][]::new);
  }
}
