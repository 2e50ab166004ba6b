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
  private final int[] picked = new int[AHEAD];
  private final long[] hashes = new long[AHEAD];
  private final Node node = new Node();

  /** The next of the listed entries that is to be looked at. */
  private int next;

  /**
   * Takes the entries that {@link WrittenEntries#write} put at this place in the bytes. If they are
   * many, the helpers take some of the table's {@link TableWriter#parts}.
   */
  void redo(byte[] bytes, ByteReader in, List<TableWriter> parts, Executor helpers) {
    int length = in.count(in.remaining());
    int from = in.skip(length);
    Name apex = parts.getFirst().latest().apex();
    for (ListedEntries listed = new ListedEntries(bytes, from, from + length, apex);
        listed.advance(); ) {
      if (length < LEAST_SHARED_BYTES || parts.size() == 1) {
        parts.forEach(part -> redo(listed, part));
      } else {
        SharedTasks.run(parts, part -> new EntryRedoer().redo(listed, part), helpers);
      }
    }
  }

  /** Takes those of the entries, each after its length, whose hashes the writer covers. */
  void redo(byte[] bytes, int from, int end, TableWriter writer) {
    for (ListedEntries listed = new ListedEntries(bytes, from, end, writer.latest().apex());
        listed.advance(); ) {
      redo(listed, writer);
    }
  }

  private void redo(ListedEntries listed, TableWriter writer) {
    boolean overwrites = writer.mayOverwrite();
    for (next = 0; next < listed.count; ) {
      int count = pick(listed, writer.latest().layout());
      prefetcher.fetchNames(writer.latest(), hashes, count);
      write(listed, count, writer, overwrites);
    }
    node.release();
  }

  /** Notes the next few entries that the layout covers, and returns how many. */
  private int pick(ListedEntries listed, ShardMap layout) {
    int count = 0;
    for (; count < AHEAD && next < listed.count; next++) {
      picked[count] = next;
      hashes[count] = listed.hashes[next];
      count += layout.covers(hashes[count]) ? 1 : 0;
    }
    return count;
  }

  private void write(ListedEntries listed, int count, TableWriter writer, boolean overwrites) {
    byte[] bytes = listed.bytes;
    for (int i = 0; i < count; i++) {
      int start = listed.starts[picked[i]];
      int size = listed.sizes[picked[i]];
      NameTable table = writer.latest();
      // An entry starts with the length of its key, which is all of the name that a search reads.
      int nameEnd = start + 1 + (bytes[start] & 0xff) + table.apex().length();
      table.seek(bytes, start + 1, nameEnd, hashes[i], node);
      if (Patch.isAt(bytes, start)) {
        Patch.apply(bytes, start, size, node);
      } else {
        System.arraycopy(bytes, start, node.reserve(size), 0, size);
      }
      node.parse();
      if (!overwrites || !writer.overwrite(hashes[i], node)) {
        writer.write(hashes[i], node);
      }
    }
  }
}
