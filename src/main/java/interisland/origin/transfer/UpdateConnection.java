package interisland.origin.transfer;

import java.util.OptionalLong;

/**
 * A TCP connection that has brought updates. It tells one that lay in the network from one whose
 * client's clock is slow: the first ends a silence, and lags more than the updates before it did.
 */
final class UpdateConnection {
  /** A signature gives whole seconds, so one of these is rounding. */
  private static final long MAX_EXTRA_LAG_MS = 2000;

  private static final long NONE = Long.MAX_VALUE;

  final long number;
  private OptionalLong silenceEndedAt = OptionalLong.empty();

  /** The least lag before the last silence, and since. The first is 0 until it is known. */
  private long usualLagMs;

  private long leastLagMs = NONE;
  private boolean anyTimely;

  /** The least lag that the client's clock alone may explain. */
  private long ownLagMs = NONE;

  UpdateConnection(long number) {
    this.number = number;
  }

  /**
   * Notes the next update, and says how long ago it may have been sent, however wrong its client's
   * clock is. The first was sent no earlier than the connection was opened, and the times of
   * signing show how much later each other was.
   */
  long greatestAgeMs(long lagMs, OptionalLong openedAt, long now) {
    ownLagMs =
        ownLagMs == NONE
            ? lagMs - (now - openedAt.orElse(now)) / 1_000_000
            : Math.min(ownLagMs, lagMs);
    return lagMs - ownLagMs;
  }

  /**
   * Notes the next update, and says whether it was signed well before the last silence ended.
   *
   * @param lagMs from its signing until now, by the two ends' clocks
   * @param silenceEnd in nanoseconds, like {@code now}
   */
  boolean wasHeldUp(long lagMs, OptionalLong silenceEnd, long now) {
    if (!silenceEnd.equals(silenceEndedAt)) {
      silenceEndedAt = silenceEnd;
      usualLagMs = leastLagMs == NONE ? usualLagMs : leastLagMs;
      leastLagMs = NONE;
    }
    boolean heldUp =
        silenceEnd.isPresent()
            && lagMs - (now - silenceEnd.getAsLong()) / 1_000_000 > usualLagMs + MAX_EXTRA_LAG_MS;
    anyTimely |= !heldUp;
    // A late update says nothing of its client's clock, unless no other has.
    if (!heldUp || !anyTimely) {
      leastLagMs = Math.min(leastLagMs, lagMs);
    }
    return heldUp;
  }
}
