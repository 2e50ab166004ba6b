package interisland.origin.serial;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.cluster.state.Replica;
import interisland.dns.Name;
import interisland.dns.Serials;
import org.jspecify.annotations.Nullable;

/**
 * Where a restore or a rebuilding began an own zone. It is stored from format 4.
 *
 * @param backup the zone's serial in the backup, or null after a rebuilding
 * @param first its first serial in the epoch
 */
public record RestoredSerials(long epoch, @Nullable Integer backup, int first) {
  /** Once the new epoch has begun. */
  public static void note(Replica replica, Name apex, @Nullable Integer backup, int first) {
    if (replica.format() > 3) {
      replica
          .store()
          .put(key(apex), Cbor.encode(new RestoredSerials(replica.epoch(), backup, first)));
    }
  }

  /** A zone that was added later is taken to begin at its present serial. */
  public static RestoredSerials of(Replica replica, Name apex, int present) {
    byte[] row = replica.store().get(key(apex));
    RestoredSerials noted = row == null ? null : Cbor.decode(row, RestoredSerials.class);
    return noted != null && noted.epoch == replica.epoch()
        ? noted
        : new RestoredSerials(replica.epoch(), null, present);
  }

  /** Whether the zone had got this far before its backup was made. */
  public boolean hadReached(int serial) {
    return backup != null && Serials.isAtLeast(backup, serial);
  }

  private static byte[] key(Name apex) {
    return Keyspace.SHOWN.key(3).raw(apex.wire()).toBytes();
  }
}
