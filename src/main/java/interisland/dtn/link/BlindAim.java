package interisland.dtn.link;

import interisland.dtn.link.frame.Frame;
import java.util.function.Predicate;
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
  private boolean relays;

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
   * Others' packets go to two addresses, since only their source learns of a loss. So does the
   * repair on a hop that has carried any.
   */
  boolean doubles(Frame frame, Predicate<Frame.Source> inTransit) {
    boolean doubled =
        switch (frame) {
          case Frame.Source source -> inTransit.test(source);
          case Frame.Lone(Frame.Source source) -> inTransit.test(source);
          case Frame.Repair _ -> relays;
          default -> false;
        };
    relays |= doubled;
    return doubled;
  }

  /** Picks the second of two addresses. It changes, as both may be dead. */
  static int turn(long now) {
    return (int) (now / STAY_MS);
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
