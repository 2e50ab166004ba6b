package interisland.cluster.fence;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import interisland.cluster.log.Member;
import interisland.cluster.state.Views;
import java.util.List;

/**
 * How long the island waits for a node that trails in applying the log. One that is left behind can
 * pass on only a small part of a peak's lookups, so updates wait for it, and bulk work goes at its
 * pace. Nothing here bears on safety. The register's lock guards it. See
 * journal/pace-of-the-slowest.md.
 */
final class Patience {
  /** A node that has applied nothing for so long lacks more than time, as when its disk hangs. */
  private static final long STALLED_NANOS = MILLISECONDS.toNanos(1500);

  /** Bulk work is surer of that before it goes on, as it would bury a node that is only slow. */
  private static final long HOPELESS_NANOS = MILLISECONDS.toNanos(5000);

  /**
   * Bulk work yields to a node that has yet to apply an entry which another applied so long ago.
   */
  private final Overdue pace = new Overdue(MILLISECONDS.toNanos(500));

  /** How far a peer that is silent or stands aside may lag while a client awaits a view. */
  private final Overdue brief = new Overdue(MILLISECONDS.toNanos(20));

  /** How far one that applies nothing may lag then. */
  private final Overdue stalled = new Overdue(STALLED_NANOS);

  /** How far any peer may lag. */
  private final Overdue longest = new Overdue(Views.LONGEST_LAG.toNanos());

  private List<Member> aside = List.of();
  private long furthest;

  /** This node has built a view. */
  void built(long position, long now) {
    brief.add(position, now);
    stalled.add(position, now);
    longest.add(position, now);
  }

  /** Some node has applied the log so far. */
  void reached(long position, long now) {
    if (position > furthest) {
      furthest = position;
      pace.add(position, now);
    }
  }

  /** These peers have asked that hosts go elsewhere. */
  void excuse(List<Member> members) {
    aside = members;
  }

  /** Whether the offer stays at a peer's newest view, while clients await up to a position. */
  boolean waitsFor(FencePeer peer, long awaited, long now) {
    if (!peer.takesQueries() || peer.built < longest.at(now)) {
      return false;
    }
    return peer.built >= Math.min(awaited, brief.at(now))
        || (isWilling(peer)
            && (now - peer.movedAt < STALLED_NANOS || peer.built >= stalled.at(now)));
  }

  private boolean isWilling(FencePeer peer) {
    return peer.takesQueries() && peer.isPrompt() && !aside.contains(peer.member);
  }

  /** Whether this node, or a peer that would catch up if it had less to do, trails another. */
  boolean isAnyTrailing(long ownApplied, List<FencePeer> peers, long now) {
    reached(ownApplied, now);
    long due = pace.at(now);
    return ownApplied < due
        || peers.stream()
            .anyMatch(
                peer ->
                    peer.applied < due && isWilling(peer) && now - peer.movedAt < HOPELESS_NANOS);
  }
}
