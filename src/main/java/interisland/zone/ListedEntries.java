package interisland.zone;

import interisland.base.codec.ByteReader;
import interisland.dns.Name;

/**
 * The places and hashes of {@link WrittenEntries}, some thousands at a time, so that the writers
 * who share them need not each hash every name. They only read it, between two calls of {@link
 * #advance}.
 */
final class ListedEntries {
  private static final int MOST = 8192;

  /** Few entries are shorter. */
  private static final int SHORT_BYTES = 32;

  final byte[] bytes;
  final int[] starts;
  final int[] sizes;
  final long[] hashes;
  int count;

  private final ByteReader in;
  private final int end;
  private final Name apex;
  private final byte[] name = new byte[Name.MAX_BYTES];

  ListedEntries(byte[] bytes, int from, int end, Name apex) {
    this.bytes = bytes;
    this.end = end;
    this.apex = apex;
    in = new ByteReader(bytes);
    in.skip(from);
    int room = Math.min(MOST, 1 + (end - from) / SHORT_BYTES);
    starts = new int[room];
    sizes = new int[room];
    hashes = new long[room];
  }

  /** Lists the next entries in place of the last. False if there are none. */
  boolean advance() {
    for (count = 0; count < starts.length && in.position() < end; count++) {
      list(count);
    }
    return count > 0;
  }

  private void list(int at) {
    sizes[at] = in.count(in.remaining());
    starts[at] = in.skip(sizes[at]);
    hashes[at] = Name.hash(name, 0, Node.copyName(bytes, starts[at], apex, name));
  }
}
