package interisland.cluster.log;

/**
 * The positions of the views that a node may show, or help a peer to show. Any other view may hold
 * an entry that the node has voted to skip.
 *
 * @param least where the last such entry was known to be skipped
 * @param limit the entry on which its vote awaits the ruling
 */
public record Showable(long least, long limit) {
  public static final Showable ALL = from(0);

  public static Showable from(long least) {
    return new Showable(least, Long.MAX_VALUE);
  }

  public Showable before(long entry) {
    return new Showable(least, Math.min(limit, entry));
  }

  public boolean awaitsRuling() {
    return limit != Long.MAX_VALUE;
  }

  public boolean contains(long position) {
    return position >= least && position < limit;
  }
}
