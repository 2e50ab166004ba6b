package interisland.cluster.fence;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.Member;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Names this node's data folder in its messages, and holds its peers' against those that the log
 * has accepted. A process on an earlier folder has too low a floor. Any thread may call.
 */
final class SenderFolders {
  private final Member self;
  private final Map<Member, Incarnation> accepted = new ConcurrentHashMap<>();
  private volatile byte[] own = FenceMessage.NO_BODY;

  /** The origin of the latest folder that this node knows of, whoever's it is. */
  private volatile long lastRefill;

  SenderFolders(Member self) {
    this.self = self;
  }

  synchronized void know(Member member, Incarnation folder) {
    accepted.put(member, folder);
    lastRefill = accepted.values().stream().mapToLong(Incarnation::origin).max().orElseThrow();
    own = of(self).write(new ByteWriter()).varint(lastRefill).toBytes();
  }

  byte[] own() {
    return own;
  }

  /**
   * Whether a message with this body counts as the peer's. Version 0.5 names no folder.
   *
   * @param mayMissRefills whether a member can be refilled without this node's knowledge. A peer
   *     that knows of a later refill then does not count, or it would make a majority with the
   *     folder which that replaced.
   */
  boolean admits(Member peer, byte[] body, boolean mayMissRefills) {
    if (body.length == 0) {
      return !of(peer).isListed();
    }
    ByteReader in = new ByteReader(body);
    return Incarnation.read(in).follows(of(peer)) && (!mayMissRefills || in.varint() <= lastRefill);
  }

  private Incarnation of(Member member) {
    return accepted.getOrDefault(member, Incarnation.NONE);
  }
}
