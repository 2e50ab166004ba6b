package interisland.cluster.raft;

import interisland.base.health.Trend;
import interisland.base.time.Loop;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * MicroRaft's time, on the raft loop. It runs ten times as fast as real time, since MicroRaft's
 * settings are whole seconds, and it slows down for the two things that are no fault of a peer: a
 * pause of our own loop, and a disk so slow that an election could not finish in time.
 */
public final class RaftClock extends Clock {
  private static final double SPEED = 10;

  /** The loop has a timer more often than this, so a longer step was a pause. */
  private static final long LONGEST_STEP_NANOS = 150_000_000;

  /** With syncs slower than this, every timeout grows in proportion. */
  private static final double ORDINARY_SYNC_NANOS = 40e6;

  private static final double MAX_SLOWDOWN = 25;

  /** A disk whose syncs mostly take this long is worth an alarm. */
  private static final long ALARMING_SYNC_NANOS = 75_000_000;

  private final Loop loop;
  private final Trend slowSyncs = new Trend(Duration.ofSeconds(10), 8, 0.75);
  private final long[] syncNanos = new long[3];
  private int syncs;
  private long usualSyncNanos;
  private double speed = SPEED;
  private long lastNanos;

  /** MicroRaft takes zero for the time of a heartbeat that never came. */
  private double millis = 1e6;

  public RaftClock(Loop loop) {
    this.loop = loop;
    lastNanos = loop.nanos();
  }

  long realMillis(long raftMillis) {
    return (long) Math.ceil(raftMillis / speed);
  }

  void skip(long raftMillis) {
    millis += (double) raftMillis;
  }

  /** Notes how long a sync took. A single slow one changes nothing. */
  void synced(long nanos) {
    slowSyncs.add(nanos > ALARMING_SYNC_NANOS, loop.nanos());
    syncs = (syncs + 1) % syncNanos.length;
    syncNanos[syncs] = nanos;
    usualSyncNanos =
        Math.clamp(
            syncNanos[0],
            Math.min(syncNanos[1], syncNanos[2]),
            Math.max(syncNanos[1], syncNanos[2]));
    speed = SPEED / slowdown(usualSyncNanos);
  }

  /** Whether most syncs have been slow for ten seconds or so. Any thread may call. */
  public boolean staysSlow() {
    return slowSyncs.isBad();
  }

  boolean isDiskSlow() {
    return speed < SPEED;
  }

  /** How many times as long as this clock allows a peer may take, if its syncs take this long. */
  double stretchFor(long peersSyncNanos) {
    return Math.max(1, slowdown(peersSyncNanos) / slowdown(usualSyncNanos));
  }

  private static double slowdown(long syncNanos) {
    return Math.clamp(syncNanos / ORDINARY_SYNC_NANOS, 1, MAX_SLOWDOWN);
  }

  /** The median of the last three. */
  long usualSyncNanos() {
    return usualSyncNanos;
  }

  @Override
  public long millis() {
    long now = loop.nanos();
    millis += Math.min((now - lastNanos) * speed, LONGEST_STEP_NANOS * SPEED) / 1e6;
    lastNanos = now;
    return (long) millis;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    return this;
  }
}
