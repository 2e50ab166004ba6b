package interisland.zone.delta;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A script's fields as they are written, one stream for each {@link Column}. */
final class Columns {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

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
      writePlain(out, column, streams[column].array(), 0, streams[column].size());
      streams[column].clear();
    }
  }

  /** Writes nothing for a length of 0. */
  static void writePlain(ByteWriter out, int column, byte[] fields, int from, int length) {
    if (length <= Long.BYTES && from + Long.BYTES <= fields.length) {
      // Most columns of a transaction are this short, and no processor can guess which are empty.
      int at = out.extend(2 + Long.BYTES);
      out.array()[at] = (byte) column;
      out.array()[at + 1] = (byte) length;
      LONGS.set(out.array(), at + 2, (long) LONGS.get(fields, from));
      out.cut(at + 2 * Integer.signum(length) + length);
    } else if (length > 0) {
      out.u8(column).varint(length).raw(fields, from, length);
    }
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
