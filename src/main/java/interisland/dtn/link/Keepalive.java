package interisland.dtn.link;

import interisland.base.time.MissionClock;
import interisland.federation.plan.Window;

/**
 * Keeps the way from a nearby neighbour open, in case we are behind a NAT. An empty datagram does
 * that while the neighbour is heard. Once it is not, our address may have changed, so we hail it
 * with a probe, which proves who we are.
 */
final class Keepalive {
  /** A link with a longer delay is taken to have no NAT on it, and needs no keepalives. */
  private static final long MAX_DELAY_MS = 3000;

  /** Many forget a flow after 30 s. */
  private static final long EVERY_MS = 25_000;

  /** A heartbeat has been missed. */
  private static final long QUIET_MS = 70_000;

  private static final long HAIL_EVERY_MS = 15_000;

  /** In a fast lab, these times shrink at most so many times over. */
  private static final int MAX_SPEED = 10;

  private long sentAt;
  private long hailedAt;
  private boolean hailOwed;
  private long unansweredHails;

  static boolean isNeededIn(Window window, long now) {
    return window.isOpen(now) && !window.isScarce() && window.delayAt(now) <= MAX_DELAY_MS;
  }

  void sent(long now) {
    sentAt = now;
  }

  /** Returns whether an empty datagram is due. A hail may be {@link #takeHail owed} instead. */
  boolean check(MissionClock clock, long heardAt) {
    if (hasPassed(QUIET_MS, heardAt, clock) && hasPassed(HAIL_EVERY_MS, hailedAt, clock)) {
      hailedAt = clock.now();
      hailOwed = true;
    }
    return !hailOwed && hasPassed(EVERY_MS, sentAt, clock);
  }

  /** Any bundle does as well as a hail. */
  void bundleSent(long now) {
    sent(now);
    hailedAt = now;
  }

  boolean owesHail() {
    return hailOwed;
  }

  boolean takeHail() {
    boolean owed = hailOwed;
    hailOwed = false;
    unansweredHails += owed ? 1 : 0;
    return owed;
  }

  void heard() {
    unansweredHails = 0;
  }

  /**
   * Whether a hail before the latest went unanswered, as it does if that gateway no longer leads.
   */
  boolean hailsAgain() {
    return unansweredHails > 1;
  }

  private static boolean hasPassed(long ms, long since, MissionClock clock) {
    return Math.abs(clock.now() - since) >= Math.max(ms, clock.during(ms / MAX_SPEED));
  }
}
