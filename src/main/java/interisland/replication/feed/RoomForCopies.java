package interisland.replication.feed;

import interisland.cluster.log.ReplicatedLog;

/**
 * Whether a hub has room for spare copies. They are the first to go from a disk that is nearly
 * full. They return once it has ample room, and otherwise after a day. If it then fills again, the
 * whole day must pass, or a disk at its limit would fetch and drop every zone in a loop.
 */
final class RoomForCopies {
  private static final long PAUSE_MS = 86_400_000;
  private static final long AMPLE_BYTES = 1L << 30;

  private long pausedUntil;
  private boolean backEarly;
  private boolean relapsed;

  boolean check(ReplicatedLog log, long now) {
    if (log.diskNearlyFull()) {
      pausedUntil = now + PAUSE_MS;
      relapsed |= backEarly;
      backEarly = false;
      return false;
    }
    // The clock may have been set back.
    if (now >= pausedUntil || pausedUntil - now > PAUSE_MS) {
      backEarly = false;
      relapsed = false;
      return true;
    }
    backEarly |= !relapsed && log.spareDiskBytes() >= AMPLE_BYTES;
    return backEarly;
  }
}
