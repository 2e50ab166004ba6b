package interisland.zone;

import interisland.base.codec.ByteReader;
import interisland.dns.Name;

/**
 * Writes {@link WrittenEntries} into a table. A node does this in its first seconds, so each loop
 * has a short method of its own, which is compiled early and once. One thread owns it.
 */
final class EntryRedoer {
  /** The memory of this many names is fetched at once, so that their cache misses overlap. */
  private static final int AHEAD = Prefetcher.WRITER_NAMES;

  private final Prefetcher prefetcher = new Prefetcher();
  private final int[] starts = new int[AHEAD];
  private final int[] sizes = new int[AHEAD];
  private final long[] hashes = new long[AHEAD];
  private final byte[] name = new byte[Name.MAX_BYTES];
  private final Node node = new Node();

  /** Takes the entries that {@link WrittenEntries#write} put at this place in the bytes. */
  void redo(byte[] bytes, ByteReader in, TableWriter writer) {
    redo(bytes, in, in.count(in.remaining()) + in.position(), writer);
  }

  /** Takes the entries from the reader's place up to an end, each after its length. */
  void redo(byte[] bytes, ByteReader in, int end, TableWriter writer) {
    boolean overwrites = writer.mayOverwrite();
    while (in.position() < end) {
      int count = list(bytes, in, end, writer.latest().apex());
      prefetcher.fetchNames(writer.latest(), hashes, count);
      write(bytes, count, writer, overwrites);
    }
    node.release();
  }

  /** Notes the next few entries, and returns how many. */
  private int list(byte[] bytes, ByteReader in, int end, Name apex) {
    int count = 0;
    for (; count < AHEAD && in.position() < end; count++) {
      sizes[count] = in.count(in.remaining());
      starts[count] = in.skip(sizes[count]);
      hashes[count] = Name.hash(name, 0, Node.copyName(bytes, starts[count], apex, name));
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
