package interisland.zone.delta;

import com.github.luben.zstd.ZstdDecompressCtx;
import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Compression;
import interisland.base.codec.MalformedException;
import java.util.Arrays;

/** A script's fields as they are written, one stream for each {@link Column}. */
final class Columns {
  /** The most that packed columns may expand to. */
  private static final int MAX_BYTES = Edits.MAX_BYTES;

  private static final int FORMAT = 1;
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

  byte[] pack() {
    ByteWriter out = new ByteWriter().u8(FORMAT);
    for (ByteWriter stream : streams) {
      byte[] plain = stream.toBytes();
      byte[] packed =
          plain.length < WORTH_COMPRESSING
              ? plain
              : compress(plain, stream.equals(get(Column.DATA)));
      if (packed.length < plain.length) {
        out.varint(plain.length * 2L + 1).sized(packed);
      } else {
        out.varint(plain.length * 2L).raw(plain);
      }
    }
    return out.toBytes();
  }

  /** Where record data is mostly keys and signatures, a long search gains under 1%. */
  private static byte[] compress(byte[] plain, boolean recordData) {
    if (recordData && plain.length >= WORTH_PROBING) {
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

  static byte[][] unpack(byte[] packed) {
    ByteReader in = new ByteReader(packed);
    int format = in.u8();
    if (format != FORMAT) {
      throw new MalformedException("records are encoded in format " + format + ", not " + FORMAT);
    }
    return Compression.run("a column does not decompress", () -> unpack(in));
  }

  private static byte[][] unpack(ByteReader in) {
    byte[][] streams = new byte[Column.COUNT][];
    int room = MAX_BYTES;
    try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
      for (int column = 0; column < streams.length; column++) {
        int header = in.count(room * 2 + 1);
        int length = header / 2;
        room -= length;
        streams[column] = header % 2 == 0 ? in.raw(length) : zstd.decompress(in.sized(), length);
      }
    }
    return streams;
  }
}
