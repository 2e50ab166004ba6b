package interisland.cluster.member;

import java.util.concurrent.TimeUnit;

/**
 * A spell in which the log's messages do not pass between this node and its leader. While datagrams
 * still do, that is TCP waiting to send a lost segment again, and no reason to refuse anyone. The
 * raft loop owns it.
 */
final class Stall {
  /** TCP sends a segment again after 0.2, 0.6, 1.4 and 3 s, and the first sign comes after 0.4. */
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The signs of one spell come with each heartbeat or pre-vote, and so more often than this. */
  private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private boolean begun;
  private long beganAt;
  private long lastSignAt;

  /** Notes a sign of the spell, and says whether it is still short enough to end by itself. */
  boolean mayPass(long now) {
    if (!begun || now - lastSignAt > GAP_NANOS) {
      begun = true;
      beganAt = now;
    }
    lastSignAt = now;
    return now - beganAt < LONGEST_NANOS;
  }
}
