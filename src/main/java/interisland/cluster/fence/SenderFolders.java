package interisland.cluster.fence;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.Member;
import java.util.Collections;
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

  /**
   * The origin of each member's latest folder, by its key. The peers' pings add to it, since the
   * log hears nothing while its disk hangs.
   */
  private final Map<Long, Long> origins = new ConcurrentHashMap<>();

  /** The origin of the latest folder that this node knows of, whoever's it is. */
  private volatile long lastRefill;

  SenderFolders(Member self) {
    this.self = self;
  }

  synchronized void know(Member member, Incarnation folder) {
    accepted.put(member, folder);
    if (folder.equals(Incarnation.NONE) || member.equals(self)) {
      origins.put(keyOf(member), folder.origin());
    } else {
      origins.merge(keyOf(member), folder.origin(), Math::max);
    }
    rename();
  }

  private void rename() {
    lastRefill = Collections.max(origins.values());
    own = of(self).write(new ByteWriter()).varint(lastRefill).toBytes();
  }

  byte[] own() {
    return own;
  }

  /** A ping's body, which also lists every member's latest origin. */
  synchronized byte[] all() {
    ByteWriter out = new ByteWriter().raw(own);
    origins.forEach((key, origin) -> out.u64(key).varint(origin));
    return out.toBytes();
  }

  /**
   * Whether a message with this body counts as the peer's. Version 0.5 names no folder.
   *
   * @param mayMissRefills whether a member can be refilled without this node's knowledge. A peer
   *     that knows of a later refill then does not count, or it would make a majority with the
   *     folder which that replaced.
   */
  boolean admits(FencePeer peer, byte[] body, boolean mayMissRefills) {
    if (body.length == 0) {
      return !of(peer.member).isListed();
    }
    ByteReader in = new ByteReader(body);
    Incarnation folder = Incarnation.read(in);
    if (!folder.follows(of(peer.member))) {
      return false;
    }
    if (!mayMissRefills) {
      return true;
    }
    long theirLastRefill = in.varint();
    if (in.remaining() > 0) {
      learn(in);
    }
    return theirLastRefill <= lastRefill
        && folder.origin() >= origins.getOrDefault(peer.folderKey, 0L);
  }

  /** A node that has itself been replaced must go on ignoring those who know that. */
  private synchronized void learn(ByteReader listed) {
    long ownKey = keyOf(self);
    while (listed.remaining() > 0) {
      long key = listed.u64();
      long origin = listed.varint();
      origins.merge(key, key == ownKey ? 0 : origin, Math::max);
    }
    rename();
  }

  static long keyOf(Member member) {
    return FencePeer.idOf(member.name() + " " + member.address());
  }

  private Incarnation of(Member member) {
    return accepted.getOrDefault(member, Incarnation.NONE);
  }
}
