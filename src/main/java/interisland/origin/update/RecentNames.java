package interisland.origin.update;

import interisland.dns.Name;
import java.util.Arrays;
import java.util.Collection;

/**
 * The names that the last small updates changed, in this gateway's memory. A large batch is tested
 * against these, since reading a row for each of its own names would hold up the state loop.
 */
final class RecentNames {
  static final int MOST = 1 << 14;

  private final long[] positions = new long[MOST];
  private final long[] hashes = new long[MOST];
  private long count;

  /** Changes up to this log position may be missing. */
  private long lost;

  void add(long position, Name name) {
    int at = (int) (count++ % MOST);
    lost = Math.max(lost, positions[at]);
    positions[at] = position;
    hashes[at] = name.hash();
  }

  /** Forgets all, when the state has come to this position by another way. */
  void restartAt(long position) {
    Arrays.fill(positions, 0);
    count = 0;
    lost = position;
  }

  /** Whether one of these names may have been changed after a log position. */
  boolean mayInclude(Collection<Name> names, long after) {
    long[] wanted = names.stream().mapToLong(Name::hash).sorted().toArray();
    for (int at = 0; at < MOST; at++) {
      if (positions[at] > after && Arrays.binarySearch(wanted, hashes[at]) >= 0) {
        return true;
      }
    }
    return lost > after;
  }
}
