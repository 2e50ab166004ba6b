package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import interisland.dns.Name;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Names that were changed, as one row of hashes for each request or log entry. The newest row comes
 * first, so a change reads only those that are later than its lease.
 *
 * @param prefix of the rows of one generation of {@link LastChanges}
 */
record ChangedNames(Store store, byte[] prefix) {
  /** Past so many later names all count as changed, so as not to hold up the log. */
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
    names.forEach(name -> row.u64(name.hash()));
    store.put(key, row.toBytes());
  }

  private record Row(Mark latest, long sender, Mark mark) {
    static Row read(ByteReader in) {
      return new Row(Mark.read(in), in.u64(), Mark.read(in));
    }
  }

  /** Those of these names that another's request may have changed past the lease. */
  Collection<Name> among(Collection<Name> names, Lease lease) {
    Set<Long> changed = new HashSet<>();
    long[] wanted = names.stream().mapToLong(Name::hash).sorted().toArray();
    int[] left = {MOST_NAMES};
    store.scanPrefix(
        prefix,
        (_, bytes) -> {
          ByteReader in = new ByteReader(bytes);
          Row row = Row.read(in);
          if (row.sender != lease.sender() && row.mark.isPast(lease)) {
            while (in.remaining() > 0 && --left[0] >= 0) {
              long hash = in.u64();
              if (Arrays.binarySearch(wanted, hash) >= 0) {
                changed.add(hash);
              }
            }
          }
          return left[0] >= 0 && row.latest.isPast(lease);
        });
    return left[0] < 0
        ? names
        : names.stream().filter(name -> changed.contains(name.hash())).toList();
  }
}
