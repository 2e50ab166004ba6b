package interisland.serve.dns;

import interisland.base.time.MissionClock;
import interisland.cluster.fence.Fence;
import interisland.zone.lookup.Query;
import interisland.zone.lookup.Responder;

/**
 * Guesses, by the old view of a node that is behind, which queries a peer will miss. Those keep
 * their places until their tickets come, so they are passed on apart from the names that are held.
 * A wrong guess only takes the other way. One thread owns each.
 */
final class MissGuesser {
  private final Fence fence;
  private final MissionClock clock;

  /** Its replies are never sent. */
  private final Responder responder = new Responder();

  MissGuesser(Fence fence, MissionClock clock) {
    this.fence = fence;
    this.clock = clock;
  }

  boolean misses(Query query) {
    return !fence.passesAll()
        && responder.respondQuickly(fence.latest().zones(), query, clock.now())
            == Responder.Outcome.MISS;
  }
}
