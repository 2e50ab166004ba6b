package interisland.origin.serial;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Serials;
import org.jspecify.annotations.Nullable;

/**
 * Where a restore or a rebuilding began an own zone. It is stored from format 4.
 *
 * @param backup the zone's last serial in the backup, or null if there is none
 * @param first its first serial in the epoch, or null if it had been removed or was added later
 */
public record RestoredSerials(long epoch, @Nullable Reached backup, @Nullable Integer first) {
  /** A serial, and the epoch that made it if that is known. */
  public record Reached(int serial, @Nullable Long epoch) {}

  /** Once the new epoch has begun. */
  public static void note(
      StateContext replica, Name apex, @Nullable Reached backup, @Nullable Integer first) {
    replica
        .store()
        .put(key(apex), Cbor.encode(new RestoredSerials(replica.epoch(), backup, first)));
  }

  public static RestoredSerials of(StateContext replica, Name apex) {
    byte[] row = replica.store().get(key(apex));
    RestoredSerials noted = row == null ? null : Cbor.decode(row, RestoredSerials.class);
    return noted != null && noted.epoch == replica.epoch()
        ? noted
        : new RestoredSerials(replica.epoch(), null, null);
  }

  /** A zone that was added later is taken to begin at its present serial. */
  public int firstOr(int present) {
    return first == null ? present : first;
  }

  /**
   * Whether the zone had got this far before its backup was made. A later epoch is past it, however
   * its serial compares.
   */
  public boolean hadReached(long madeIn, int serial) {
    return backup != null
        && (backup.epoch == null || madeIn <= backup.epoch)
        && Serials.isAtLeast(backup.serial, serial);
  }

  private static byte[] key(Name apex) {
    return Keyspace.SHOWN.key(3).raw(apex.wire()).toBytes();
  }
}
