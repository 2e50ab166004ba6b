package interisland.zone.delta;

import com.github.luben.zstd.ZstdDecompressCtx;
import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Compression;
import interisland.base.codec.MalformedException;
import interisland.zone.NameRoom;
import java.util.function.BiFunction;

/**
 * Columns that are each plain or through zstd. A copy uses no other kind, since the time to read it
 * counts for more than its size. A {@link Series} has them where no model is shorter.
 */
final class PackedColumns {
  /** The most that packed columns may expand to. */
  private static final int MAX_BYTES = Edits.MAX_BYTES;

  private static final int COPY_FORMAT = 1;
  private static final int LEVEL = 16;
  private static final int QUICK_LEVEL = 5;
  private static final int LARGE_LEVEL = 9;
  private static final int LARGE_BYTES = 1 << 20;
  private static final int WORTH_COMPRESSING = 24;
  private static final int WORTH_PROBING = 64 << 10;

  private PackedColumns() {}

  /** Packs a part of a zone's copy. */
  @SuppressWarnings("EnumOrdinal") // the order is the format
  static byte[] pack(byte[][] fields, BiFunction<Column, byte[], byte[]> packer) {
    ByteWriter out = new ByteWriter().u8(COPY_FORMAT);
    for (Column column : Column.values()) {
      out.raw(packer.apply(column, fields[column.ordinal()]));
    }
    return out.toBytes();
  }

  static byte[] pack(Column column, byte[] plain) {
    return shorter(plain, compress(column, plain));
  }

  /** Packs a column in a tenth of the usual time. The result is up to a tenth longer. */
  static byte[] packQuickly(byte[] plain) {
    return packAt(QUICK_LEVEL, plain);
  }

  static byte[] packAt(int level, byte[] plain) {
    return shorter(
        plain, plain.length < WORTH_COMPRESSING ? plain : Compression.compress(plain, level));
  }

  private static byte[] shorter(byte[] plain, byte[] compressed) {
    byte[] frame = new ByteWriter().sized(compressed).toBytes();
    boolean shorter = frame.length < plain.length;
    return new ByteWriter()
        .varint(2L * plain.length + (shorter ? 1 : 0))
        .raw(shorter ? frame : plain)
        .toBytes();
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

  /** Unpacks a part of a zone's copy. */
  static byte[][] unpack(byte[] packed) {
    ByteReader in = new ByteReader(packed);
    int format = in.u8();
    if (format != COPY_FORMAT) {
      throw new MalformedException("records are encoded in the unknown format " + format);
    }
    byte[][] fields = new byte[Column.COUNT][];
    unpack(in, -1, fields, NameRoom.ANY);
    return fields;
  }

  /** Reads the columns whose bits are set. One name fills at most half of their room. */
  static void unpack(ByteReader in, int present, byte[][] fields, NameRoom nameRoom) {
    var _ =
        Compression.run("a column does not decompress", () -> read(in, present, fields, nameRoom));
  }

  private static byte[][] read(ByteReader in, int present, byte[][] fields, NameRoom nameRoom) {
    int room = MAX_BYTES;
    try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
      for (int column = 0; column < fields.length; column++) {
        if ((present & (1 << column)) == 0) {
          continue;
        }
        long header = in.varint();
        if (header < 0 || header / 2 > room) {
          throw new MalformedException("a column is too long");
        }
        int length = (int) (header / 2);
        room -= length;
        if (MAX_BYTES - room > nameRoom.bytes()) {
          throw nameRoom.refusal("a name");
        }
        fields[column] = header % 2 == 0 ? in.raw(length) : zstd.decompress(in.sized(), length);
      }
    }
    return fields;
  }
}
