package interisland.base.store;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Many small values in one row, each after its length. */
final class Items {
  private Items() {}

  /** Reads to the end of the row. */
  static List<byte[]> read(ByteReader in) {
    List<byte[]> items = new ArrayList<>();
    while (in.remaining() > 0) {
      items.add(in.sized());
    }
    return items;
  }

  /** A row of the items alone. */
  static byte[] join(List<byte[]> items) {
    int bytes = 0;
    for (byte[] item : items) {
      bytes += ByteWriter.varintBytes(item.length) + item.length;
    }
    return write(new ByteWriter(bytes), items);
  }

  /** Ends a row with the items. */
  static byte[] write(ByteWriter out, List<byte[]> items) {
    items.forEach(out::sized);
    return out.finish();
  }
}
