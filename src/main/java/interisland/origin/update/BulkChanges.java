package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import interisland.dns.Name;
import java.util.Arrays;
import java.util.Collection;

/**
 * The names that large requests changed, as one row of hashes for each request, since a row for
 * each name would slow it. The newest row comes first, and only a late change reads any.
 *
 * @param prefix of the rows of one generation of {@link LastChanges}
 */
record BulkChanges(Store store, byte[] prefix) {
  /** A change that is late by more names than this is refused, so as not to hold up the log. */
  private static final int MOST_NAMES = 250_000;

  /**
   * Notes one request.
   *
   * @param latest is past every lease that any row so far is
   */
  void add(long sender, Mark mark, Mark latest, Collection<Name> names) {
    byte[] key = new ByteWriter().raw(prefix).u64(~mark.position()).u64(sender).toBytes();
    byte[] earlier = store.get(key);
    ByteWriter row = mark.write(latest.write(new ByteWriter()).u64(sender));
    if (earlier != null) {
      ByteReader in = new ByteReader(earlier);
      var _ = Row.read(in);
      row.raw(in.raw(in.remaining()));
    }
    names.forEach(name -> row.u32(hash(name)));
    store.put(key, row.toBytes());
  }

  private record Row(Mark latest, long sender, Mark mark) {
    static Row read(ByteReader in) {
      return new Row(Mark.read(in), in.u64(), Mark.read(in));
    }
  }

  /** Whether another's request may have changed one of these names past the lease. */
  boolean overtake(Lease lease, Collection<Name> names) {
    int[] wanted = names.stream().mapToInt(BulkChanges::hash).sorted().toArray();
    boolean[] found = {false};
    int[] left = {MOST_NAMES};
    store.scanPrefix(
        prefix,
        (_, bytes) -> {
          ByteReader in = new ByteReader(bytes);
          Row row = Row.read(in);
          if (row.sender != lease.sender() && row.mark.isPast(lease)) {
            while (in.remaining() > 0 && !found[0]) {
              found[0] = --left[0] < 0 || Arrays.binarySearch(wanted, in.u32()) >= 0;
            }
          }
          return !found[0] && row.latest.isPast(lease);
        });
    return found[0];
  }

  private static int hash(Name name) {
    return Long.hashCode(name.hash());
  }
}
