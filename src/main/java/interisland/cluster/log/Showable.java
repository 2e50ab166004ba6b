package interisland.cluster.log;

import java.util.List;
import java.util.stream.Stream;

/**
 * The positions of the views that a node may show, or help a peer to show. Any other view may hold
 * an entry that the node has voted to skip.
 *
 * @param least where the last such entry was known to be skipped
 * @param votes the entries on which its votes await the ruling, in rising order
 */
public record Showable(long least, List<Long> votes) {
  public static final Showable ALL = from(0);

  public static Showable from(long least) {
    return new Showable(least, List.of());
  }

  public Showable before(long entry) {
    return new Showable(
        least, Stream.concat(votes.stream(), Stream.of(entry)).distinct().sorted().toList());
  }

  /** The first position that may not be shown. */
  public long limit() {
    return awaitsRuling() ? votes.getFirst() : Long.MAX_VALUE;
  }

  public boolean awaitsRuling() {
    return !votes.isEmpty();
  }

  public boolean contains(long position) {
    return position >= least && position < limit();
  }
}
