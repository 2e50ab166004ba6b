package interisland.zone;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import java.util.ArrayList;
import java.util.List;

/**
 * Entries as they were written to one table, in order, each after its length. Past {@link
 * ZoneEditor#MAX_CHANGE_BYTES} they are only counted. One thread owns it.
 */
final class WrittenEntries {
  /** The memory of this many names is fetched at once, so that their cache misses overlap. */
  private static final int AHEAD = Prefetcher.WRITER_NAMES;

  /** A run is ended at this size, so that no long array has to grow. */
  private static final int RUN_BYTES = 8 << 10;

  private final List<ByteWriter> full = new ArrayList<>(0);
  private ByteWriter last = new ByteWriter(0);
  private long bytes;

  long bytes() {
    return bytes;
  }

  void add(Node entry) {
    if (hasRoom(entry.recordsTo() + ByteWriter.varintBytes(entry.recordsTo()))) {
      if (last.size() + entry.recordsTo() + Integer.BYTES > RUN_BYTES) {
        full.add(last);
        last = new ByteWriter(RUN_BYTES);
      }
      last.sized(entry.bytes(), 0, entry.recordsTo());
    }
  }

  /** The later ones must not be used again. */
  void addAll(WrittenEntries later) {
    if (!hasRoom(later.bytes)) {
      return;
    }
    if (last.size() + later.bytes <= RUN_BYTES && later.full.isEmpty()) {
      last.raw(later.last.array(), 0, later.last.size());
    } else {
      full.add(last);
      full.addAll(later.full);
      last = later.last;
    }
  }

  void write(ByteWriter out) {
    out.varint(bytes);
    for (ByteWriter run : full) {
      out.raw(run.array(), 0, run.size());
    }
    out.raw(last.array(), 0, last.size());
  }

  /** Writes into a table the entries that {@link #write} put at this place in the bytes. */
  static void redo(byte[] bytes, ByteReader in, TableWriter writer, Prefetcher prefetcher) {
    int end = in.count(in.remaining()) + in.position();
    Name apex = writer.latest().apex();
    int[] starts = new int[AHEAD];
    int[] sizes = new int[AHEAD];
    long[] hashes = new long[AHEAD];
    byte[] name = new byte[Name.MAX_BYTES];
    Node node = new Node();
    while (in.position() < end) {
      int count = 0;
      for (; count < AHEAD && in.position() < end; count++) {
        sizes[count] = in.count(in.remaining());
        starts[count] = in.skip(sizes[count]);
        hashes[count] = Name.hash(name, 0, Node.copyName(bytes, starts[count], apex, name));
      }
      prefetcher.fetchNames(writer.latest(), hashes, count);
      for (int i = 0; i < count; i++) {
        int length = Node.copyName(bytes, starts[i], apex, name);
        writer.latest().seek(name, 0, length, hashes[i], node);
        if (Patch.isAt(bytes, starts[i])) {
          Patch.apply(bytes, starts[i], sizes[i], node);
        } else {
          System.arraycopy(bytes, starts[i], node.reserve(sizes[i]), 0, sizes[i]);
        }
        node.parse();
        writer.write(hashes[i], node);
      }
    }
  }

  private boolean hasRoom(long more) {
    bytes += more;
    if (bytes > ZoneEditor.MAX_CHANGE_BYTES) {
      full.clear();
    }
    return bytes <= ZoneEditor.MAX_CHANGE_BYTES;
  }
}
