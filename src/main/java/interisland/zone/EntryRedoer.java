package interisland.zone;

import interisland.base.codec.ByteReader;
import interisland.dns.Name;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Writes {@link WrittenEntries} into a table. A node does this in its first seconds, so each loop
 * has a short method of its own, which is compiled early and once. One thread owns it.
 */
final class EntryRedoer {
  /** The memory of this many names is fetched at once, so that their cache misses overlap. */
  private static final int AHEAD = Prefetcher.WRITER_NAMES;

  private static final int LEAST_SHARED_BYTES = 32 << 10;

  private final Prefetcher prefetcher = new Prefetcher();
  private final int[] starts = new int[AHEAD];
  private final int[] sizes = new int[AHEAD];
  private final long[] hashes = new long[AHEAD];
  private final byte[] name = new byte[Name.MAX_BYTES];
  private final Node node = new Node();

  /**
   * Takes the entries that {@link WrittenEntries#write} put at this place in the bytes. If they are
   * many, the helpers take some of the table's {@link TableWriter#parts}.
   */
  void redo(byte[] bytes, ByteReader in, List<TableWriter> parts, Executor helpers) {
    int length = in.count(in.remaining());
    int from = in.skip(length);
    if (length < LEAST_SHARED_BYTES) {
      parts.forEach(part -> redo(bytes, from, from + length, part));
    } else {
      SharedTasks.run(
          parts, part -> new EntryRedoer().redo(bytes, from, from + length, part), helpers);
    }
  }

  /** Takes those of the entries, each after its length, whose hashes the writer covers. */
  void redo(byte[] bytes, int from, int end, TableWriter writer) {
    ByteReader in = new ByteReader(bytes);
    in.skip(from);
    boolean overwrites = writer.mayOverwrite();
    while (in.position() < end) {
      int count = list(bytes, in, end, writer.latest());
      prefetcher.fetchNames(writer.latest(), hashes, count);
      write(bytes, count, writer, overwrites);
    }
    node.release();
  }

  /** Notes the next few entries, and returns how many. */
  private int list(byte[] bytes, ByteReader in, int end, NameTable table) {
    int count = 0;
    while (count < AHEAD && in.position() < end) {
      sizes[count] = in.count(in.remaining());
      starts[count] = in.skip(sizes[count]);
      hashes[count] = Name.hash(name, 0, Node.copyName(bytes, starts[count], table.apex(), name));
      count += table.layout().covers(hashes[count]) ? 1 : 0;
    }
    return count;
  }

  private void write(byte[] bytes, int count, TableWriter writer, boolean overwrites) {
    for (int i = 0; i < count; i++) {
      NameTable table = writer.latest();
      // An entry starts with the length of its key, which is all of the name that a search reads.
      int key = starts[i] + 1;
      int nameEnd = key + (bytes[starts[i]] & 0xff) + table.apex().length();
      table.seek(bytes, key, nameEnd, hashes[i], node);
      if (Patch.isAt(bytes, starts[i])) {
        Patch.apply(bytes, starts[i], sizes[i], node);
      } else {
        System.arraycopy(bytes, starts[i], node.reserve(sizes[i]), 0, sizes[i]);
      }
      node.parse();
      if (!overwrites || !writer.overwrite(hashes[i], node)) {
        writer.write(hashes[i], node);
      }
    }
  }
}
