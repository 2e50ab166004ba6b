package interisland.zone.delta;

import com.github.luben.zstd.ZstdDecompressCtx;
import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Compression;
import interisland.base.codec.MalformedException;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * The columns of a segment as the link carries them, each in the shortest of its forms. What each
 * form gains is in journal/modelled-columns.md.
 */
final class PackedColumns {
  /** The most that packed columns may expand to. */
  private static final int MAX_BYTES = Edits.MAX_BYTES;

  /** Bounds the time that a model takes to read one column. */
  private static final int MAX_MODELLED_BYTES = 1 << 17;

  private static final int PLAIN = 0;
  private static final int ZSTD = 1;
  private static final int FEW_VALUES = 2;

  /** The columns of a {@link TagModel} have no bytes of their own. Its code follows the last. */
  private static final int TAGS = 3;

  /** The first byte is how many bits name each column's form. */
  private static final int MODELLED_FORM_BITS = 2;

  private static final int WORTH_MODELLING = 5;

  private record Packed(int form, byte[] bytes) {
    Packed orShorter(int otherForm, byte[] other) {
      byte[] sized = new ByteWriter().sized(other).toBytes();
      return sized.length < bytes.length ? new Packed(otherForm, sized) : this;
    }
  }

  private PackedColumns() {}

  /**
   * @param modelled whether to try the forms that are shorter than zstd's, and slower to read
   */
  @SuppressWarnings("EnumOrdinal") // the order is the format
  static byte[] pack(byte[][] fields, BiFunction<Column, byte[], byte[]> zstd, boolean modelled) {
    Map<Column, Packed> columns = new EnumMap<>(Column.class);
    int tagBytes = 0;
    for (Column column : Column.values()) {
      byte[] plain = fields[column.ordinal()];
      Packed best = new Packed(PLAIN, plain).orShorter(ZSTD, zstd.apply(column, plain));
      if (modelled && plain.length >= WORTH_MODELLING && plain.length <= MAX_MODELLED_BYTES) {
        for (FewValues model : FewValues.candidates(plain)) {
          best = best.orShorter(FEW_VALUES, model.write(plain));
        }
      }
      columns.put(column, best);
      tagBytes += TagModel.COLUMNS.contains(column) ? best.bytes.length : 0;
    }
    byte[] tags = modelled ? packTags(fields, tagBytes) : new byte[0];
    if (tags.length > 0) {
      TagModel.COLUMNS.forEach(column -> columns.put(column, new Packed(TAGS, new byte[0])));
    }
    int formBits = modelled ? MODELLED_FORM_BITS : 1;
    ByteWriter out = new ByteWriter().u8(formBits);
    columns.forEach(
        (column, packed) ->
            out.varint(((long) fields[column.ordinal()].length << formBits) | packed.form)
                .raw(packed.bytes));
    return out.raw(tags).toBytes();
  }

  /** Empty unless the model can code them in fewer than so many bytes. */
  @SuppressWarnings("EnumOrdinal") // the order is the format
  private static byte[] packTags(byte[][] fields, int toBeat) {
    if (TagModel.COLUMNS.stream()
        .anyMatch(each -> fields[each.ordinal()].length > MAX_MODELLED_BYTES)) {
      return new byte[0];
    }
    RangeCoder coder = RangeCoder.writer();
    TagModel.code(coder, column -> fields[column.ordinal()]);
    byte[] code = new ByteWriter().sized(coder.finish()).toBytes();
    return code.length < toBeat ? code : new byte[0];
  }

  static byte[][] unpack(byte[] packed) {
    ByteReader in = new ByteReader(packed);
    int formBits = in.u8();
    if (formBits < 1 || formBits > MODELLED_FORM_BITS) {
      throw new MalformedException("records are encoded in the unknown format " + formBits);
    }
    return Compression.run("a column does not decompress", () -> unpack(in, formBits));
  }

  @SuppressWarnings("EnumOrdinal") // the order is the format
  private static byte[][] unpack(ByteReader in, int formBits) {
    byte[][] fields = new byte[Column.COUNT][];
    int room = MAX_BYTES;
    int tagColumns = 0;
    try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
      for (Column column : Column.values()) {
        long header = in.varint();
        int form = (int) (header & ((1 << formBits) - 1));
        if (header < 0
            || header >> formBits > Math.min(room, form > ZSTD ? MAX_MODELLED_BYTES : room)) {
          throw new MalformedException("a column is too long");
        }
        int length = (int) (header >> formBits);
        room -= length;
        tagColumns += form == TAGS && TagModel.COLUMNS.contains(column) ? 1 : 0;
        fields[column.ordinal()] =
            switch (form) {
              case PLAIN -> in.raw(length);
              case ZSTD -> zstd.decompress(in.sized(), length);
              case FEW_VALUES -> FewValues.read(in.sized(), length);
              default -> new byte[length];
            };
      }
    }
    if (tagColumns == TagModel.COLUMNS.size()) {
      TagModel.code(RangeCoder.reader(in.sized()), column -> fields[column.ordinal()]);
    }
    return fields;
  }
}
