package interisland.cluster.member;

import interisland.cluster.log.Member;
import interisland.cluster.message.Peers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The wait of a folder that was vouched for, in which a peer may show it to be old. With a peer
 * that knows no better, it could otherwise outvote the one that does.
 *
 * <p>No list of members says when enough are running, since any list may be old. So the node takes
 * part in pre-votes, which bind nobody, and the wait begins when a real election or a leader
 * reaches it. It begins again whenever another peer comes. The raft loop owns it.
 */
final class Objections {
  private static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Peers peers;
  private final List<Member> voters;
  private final Map<Member, Long> seenNanos = new HashMap<>();
  private boolean begun;
  private long begunNanos;

  Objections(Peers peers, List<Member> voters) {
    this.peers = peers;
    this.voters = voters;
  }

  /** Notes which peers are running. */
  void look(long now) {
    peers.running().keySet().forEach(peer -> seen(peer, now));
  }

  /** Whether the node may act on a message that would make its vote or its log count. */
  boolean allow(Member sender, long now) {
    look(now);
    seen(sender, now);
    if (!begun) {
      begun = true;
      begunNanos = now;
    }
    return now - begunNanos >= WAIT_NANOS || peers.allAccept(voters);
  }

  /** A short absence does not count, or a peer that keeps restarting could prolong the wait. */
  private void seen(Member peer, long now) {
    Long before = seenNanos.put(peer, now);
    if (before == null || now - before > 2 * WAIT_NANOS) {
      begun = false;
    }
  }
}
