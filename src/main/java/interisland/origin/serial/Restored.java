package interisland.origin.serial;

import interisland.dns.Serials;
import org.jspecify.annotations.Nullable;

/**
 * Where a restore or a rebuilding began an own zone.
 *
 * @param backup the zone's last serial in the backup, or null if there is none
 * @param first its first serial in the epoch, or null if it had been removed or was added later
 */
record Restored(long epoch, @Nullable Reached backup, @Nullable Integer first) {
  /** A serial, with the epoch that made it and its sequence there, if those are known. */
  record Reached(int serial, @Nullable Long epoch, @Nullable Long sequence) {}

  /**
   * Whether the zone had got this far before its backup was made. A later epoch or sequence is past
   * it, however its serial compares. An earlier sequence proves nothing, as it may be of a fork.
   */
  boolean hadReached(long madeIn, long sequence, int serial) {
    return backup != null
        && (backup.epoch == null
            || madeIn < backup.epoch
            || (madeIn == backup.epoch && (backup.sequence == null || sequence <= backup.sequence)))
        && (Serials.isAtLeast(backup.serial, serial) || isFarBelow(serial, backup.serial));
  }

  /** A smaller serial that is newer only far round the circle is an old one. */
  private static boolean isFarBelow(int serial, int other) {
    return Integer.compareUnsigned(serial, other) < 0 && serial - other > Leaps.REBUILT;
  }
}
