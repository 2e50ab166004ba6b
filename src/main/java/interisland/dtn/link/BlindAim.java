package interisland.dtn.link;

import org.jspecify.annotations.Nullable;

/**
 * Chooses among a neighbour's gateways on a link with no way back, where nothing shows which of
 * them live. Times are mission milliseconds.
 */
final class BlindAim {
  /** A little less than a source waits after a round trip before it sends again. */
  private static final long STAY_MS = 25_000;

  private long movedAt;
  private Frame.@Nullable Source latestLone;

  /** Copies and pulses go to any address, since no source would tell of their loss. */
  boolean scatters(Frame frame) {
    if (!(frame instanceof Frame.Lone(Frame.Source lone))) {
      return frame instanceof Frame.Once;
    }
    boolean copy =
        latestLone != null
            && latestLone.session() == lone.session()
            && latestLone.sequence() >= lone.sequence();
    latestLone = copy ? latestLone : lone;
    return copy;
  }

  /**
   * Returns whether to take the next address, which has a round trip of so long to prove itself.
   */
  boolean moveOn(long roundTripMs, long now) {
    boolean due = Math.abs(now - movedAt) > roundTripMs + STAY_MS;
    movedAt = due ? now : movedAt;
    return due;
  }
}
