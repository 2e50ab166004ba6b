package interisland.cluster.log;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;

/**
 * A moment in the life of a data folder. Peers remember the latest, and so recognize an older copy.
 *
 * @param origin the position of the checkpoint that the folder began with
 * @param count rises at each start and as the log grows, once a peer has heard the last value
 * @param nonce tells apart copies that reached the same count
 */
public record Incarnation(long origin, long count, long nonce) {
  /** The incarnation of a node which does not trust its folder. */
  public static final Incarnation NONE = new Incarnation(0, 0, 0);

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
