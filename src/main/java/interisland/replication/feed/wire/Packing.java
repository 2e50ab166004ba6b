package interisland.replication.feed.wire;

import com.github.luben.zstd.Zstd;
import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Compression;
import interisland.base.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Compresses the tables in messages, unless they are shorter as they are. Any thread may call. */
final class Packing {
  static final int MAX_UNPACKED_BYTES = 64 << 20;
  private static final int LEVEL = 6;
  private static final int WORTH_TRYING_BYTES = 128;

  private Packing() {}

  static void write(ByteWriter out, ByteWriter table) {
    byte[] plain = table.toBytes();
    byte[] packed = plain.length < WORTH_TRYING_BYTES ? plain : Compression.compress(plain, LEVEL);
    if (packed.length < plain.length) {
      out.varint(plain.length).sized(packed);
    } else {
      out.varint(0).sized(plain);
    }
  }

  static ByteReader read(ByteReader in) {
    int length = in.count(MAX_UNPACKED_BYTES);
    byte[] bytes = in.sized();
    return new ByteReader(
        length == 0
            ? bytes
            : Compression.run("a table does not decompress", () -> Zstd.decompress(bytes, length)));
  }

  /** Reads a count and that many items, each of at least one byte. */
  static <T> List<T> list(ByteReader in, int limit, Supplier<T> item) {
    List<T> items = new ArrayList<>();
    for (int left = in.count(Math.min(limit, in.remaining())); left > 0; left--) {
      items.add(item.get());
    }
    return items;
  }

  /** Writes or reads a run of zone numbers as differences, which are small and repeat. */
  static final class Gaps {
    private long last;

    void write(ByteWriter out, long value) {
      long gap = value - last;
      out.varint(gap << 1 ^ gap >> 63);
      last = value;
    }

    long read(ByteReader in) {
      long coded = in.varint();
      last += coded >>> 1 ^ -(coded & 1);
      if (last < 0 || last > Catalog.MAX_NUMBER) {
        throw new MalformedException("a zone's number is out of range");
      }
      return last;
    }
  }
}
