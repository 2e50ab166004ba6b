package interisland.dtn.link.pacing;

import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.routing.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Says when a rate below the plan's must prove itself again. That goes by the clock, since at a low
 * rate the {@link RateFinder}'s samples take very long. It also holds the cheap test of a near hop:
 * whether a burst of a few packets crosses in the time of one. Times are mission milliseconds.
 */
final class RateDoubt {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long SHORT_HOP_PAUSE_MS = 15_000;
  private static final long LONG_HOP_PAUSE_MS = 60_000;
  private static final int MAX_DOUBLINGS = 6;

  /** After this long at the plan's rate, the pauses start afresh. */
  private static final long SOUND_MS = 600_000;

  private static final int BURST_PACKETS = 4;

  private long since = NEVER;
  private long loweredAt;
  private int doublings;
  private int burstLeft;
  private Frame.@Nullable Source burstEnd;
  private long burstDueAt;

  void passTime(boolean lowered, long now) {
    since = lowered ? Math.min(since, now) : NEVER;
    loweredAt = lowered ? now : loweredAt;
    doublings = Math.abs(now - loweredAt) > SOUND_MS ? 0 : doublings;
  }

  /** Returns whether a test is due, and then waits longer for the next. A long hop's costs more. */
  boolean takeTurn(Timing timing, long now) {
    long first =
        timing.isShort() ? SHORT_HOP_PAUSE_MS : Math.max(LONG_HOP_PAUSE_MS, timing.roundTrip());
    if (since > now - (first << doublings)) {
      return false;
    }
    since = now;
    doublings = Math.min(MAX_DOUBLINGS, doublings + (timing.isShort() ? 1 : 2));
    return true;
  }

  /** The packet that has just left is the first of a burst. */
  void beginBurst() {
    burstLeft = BURST_PACKETS - 1;
  }

  /** Whether the next packet is to be followed by another at once. */
  boolean isBursting() {
    return burstLeft > 1;
  }

  /** If it ends a burst, a report on it before {@code dueAt} refutes the rate. */
  void packetSent(Frame.Source source, long dueAt) {
    if (burstLeft > 0 && --burstLeft == 0) {
      burstEnd = source;
      burstDueAt = dueAt;
    }
  }

  boolean isRefutedBy(Frame.Report report, long now) {
    if (burstEnd == null
        || report.session() != burstEnd.session()
        || report.seen() <= burstEnd.sequence()) {
      return false;
    }
    burstEnd = null;
    return now < burstDueAt;
  }
}
