package interisland.cluster.log;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;

/**
 * A moment in the life of a data folder. Peers remember the latest, and so recognize an older copy.
 *
 * @param origin how far the log was committed when the folder was named
 * @param count rises at each start, and as the log grows once a peer has heard the last value
 * @param nonce names the <em>run</em>: the folder's life from one start to the next
 */
public record Incarnation(long origin, long count, long nonce) {
  /** The incarnation of a node which does not trust its folder. */
  public static final Incarnation NONE = new Incarnation(0, 0, 0);

  /** From this count on, a folder lists its runs. It counts lower until its first start. */
  static final long FIRST_LISTED = 1L << 32;

  /** The name of a new folder. */
  public static Incarnation first(long position, long nonce) {
    return new Incarnation(position, 0, nonce);
  }

  /** Whether the folder lists this run. Version 0.5 does not, and draws a nonce for each count. */
  public boolean isListed() {
    return count >= FIRST_LISTED;
  }

  public boolean sharesRunWith(Incarnation other) {
    return isListed() && origin == other.origin && nonce == other.nonce;
  }

  /**
   * Whether this is plainly the other, or came after it. A higher count in another run is not
   * enough, as an old copy counts up too. Only {@link LogStore#descendsFrom} can tell then.
   */
  public boolean follows(Incarnation earlier) {
    return !contradicts(earlier)
        && (origin > earlier.origin || !earlier.isListed() || sharesRunWith(earlier));
  }

  /** Whether a node at this incarnation must have forgotten something that it knew at the other. */
  public boolean contradicts(Incarnation earlier) {
    int order =
        origin != earlier.origin
            ? Long.compare(origin, earlier.origin)
            : Long.compare(count, earlier.count);
    return order < 0 || (order == 0 && nonce != earlier.nonce);
  }

  public ByteWriter write(ByteWriter out) {
    return out.varint(origin).varint(count).u64(nonce);
  }

  public static Incarnation read(ByteReader in) {
    return new Incarnation(in.varint(), in.varint(), in.u64());
  }
}
