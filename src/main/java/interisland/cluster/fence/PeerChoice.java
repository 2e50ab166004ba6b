package interisland.cluster.fence;

import java.util.concurrent.TimeUnit;

/**
 * Which peers of one quorum a thread's rounds ask: just enough of the nearest that are prompt. Any
 * choice is safe. Sets of peers are the bit masks of {@link Quorum}.
 */
final class PeerChoice {
  /** Peers that are no further than this beyond the nearest keep their order, to share the work. */
  private static final long AS_NEAR_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A peer that is passed over for its distance is still asked this often, to see if it holds. */
  private static final long RECHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Past this, a client would not wait for a second try of the round. So the first asks all. */
  private static final long FAR_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  final Quorum quorum;

  /** Each peer's round trip, or 0 if it is unknown. It leans to the shortest that are seen. */
  private final long[] trips;

  /** When each peer was last asked, or if it owes a reply, first asked. */
  private final long[] askedAt;

  private int owing;
  private long pathNanos;

  PeerChoice(Quorum quorum) {
    this.quorum = quorum;
    trips = new long[quorum.peers.length];
    askedAt = new long[quorum.peers.length];
  }

  /**
   * The peers to ask now. If too few are prompt, they are all that have not fallen silent.
   *
   * @param slowNanos a peer that has owed a reply for so long is not prompt
   */
  int ask(boolean all, long slowNanos, long now) {
    int responsive = 0;
    int prompt = 0;
    for (int index = 0; index < trips.length; index++) {
      if (quorum.peers[index].responsive()) {
        responsive |= Quorum.bit(index);
        prompt |= hasOwed(index, slowNanos, now) ? 0 : Quorum.bit(index);
      }
    }
    int chosen = nearestQuorum(prompt);
    if (all || pathNanos > FAR_NANOS || !quorum.metBy(chosen)) {
      chosen = responsive;
    }
    for (int index = 0; index < trips.length; index++) {
      int bit = Quorum.bit(index);
      if (!isAsNear(index, pathNanos) && now - askedAt[index] > RECHECK_NANOS) {
        chosen |= prompt & bit;
      }
      if ((chosen & ~owing & bit) != 0) {
        askedAt[index] = now;
      }
    }
    owing |= chosen;
    return chosen;
  }

  /** The round trip of the furthest peer that the last round needed. */
  long pathNanos() {
    return pathNanos;
  }

  void replied(long sender, long tookNanos) {
    int index = quorum.indexOf(sender);
    if (index < 0) {
      return;
    }
    owing &= ~Quorum.bit(index);
    long trip = trips[index];
    // A pause of either node says nothing of the path, so a long trip counts for little.
    trips[index] += tookNanos < trip ? tookNanos - trip : slowly(trip, tookNanos);
  }

  /** Marks as silent the peers that have owed a reply for so long. */
  void giveUp(long afterNanos, long now) {
    for (int index = 0; index < trips.length; index++) {
      if (hasOwed(index, afterNanos, now)) {
        quorum.peers[index].giveUp();
      }
    }
  }

  private static long slowly(long trip, long tookNanos) {
    return Math.min(tookNanos - trip, trip + AS_NEAR_NANOS) / 16;
  }

  /** This node and as few of the candidates as make a quorum, or else all of them. */
  private int nearestQuorum(int candidates) {
    int chosen = Quorum.SELF;
    long furthest = 0;
    while (!quorum.metBy(chosen) && (candidates & ~chosen) != 0) {
      int next = nearest(candidates & ~chosen);
      chosen |= Quorum.bit(next);
      furthest = Math.max(furthest, trips[next]);
    }
    pathNanos = quorum.metBy(chosen) ? furthest : pathNanos;
    return chosen;
  }

  private int nearest(int candidates) {
    long least = Long.MAX_VALUE;
    for (int index = 0; index < trips.length; index++) {
      least = (candidates & Quorum.bit(index)) == 0 ? least : Math.min(least, trips[index]);
    }
    int first = 0;
    while ((candidates & Quorum.bit(first)) == 0 || !isAsNear(first, least)) {
      first++;
    }
    return first;
  }

  private boolean isAsNear(int index, long tripNanos) {
    return trips[index] <= tripNanos + AS_NEAR_NANOS;
  }

  private boolean hasOwed(int index, long nanos, long now) {
    return (owing & Quorum.bit(index)) != 0 && now - askedAt[index] >= nanos;
  }
}
