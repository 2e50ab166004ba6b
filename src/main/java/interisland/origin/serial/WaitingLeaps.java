package interisland.origin.serial;

import interisland.base.codec.Cbor;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.cluster.state.Replica;
import interisland.dns.Name;
import interisland.zone.Zone;

/**
 * The leaps of zones that were taken over from a primary, and still have its serial. Each is made
 * with the zone's next version, so that until then the zone can follow that primary again. They are
 * stored from format 4, and the state loop owns them.
 */
public final class WaitingLeaps {
  /** It counts only while the zone is at this version. */
  private record WaitingLeap(long epoch, long sequence, int leap) {}

  private WaitingLeaps() {}

  /** The zone's next version is to pass its present serial by more than this. */
  public static void set(Replica replica, Zone zone, int leap) {
    var waiting =
        new WaitingLeap(
            zone.head().epoch(), zone.head().sequence(), Math.min(leap, Integer.MAX_VALUE - 1));
    replica.store().put(key(zone.apex()), Cbor.encode(waiting));
  }

  /** 0 if none waits. */
  public static int of(Replica replica, Zone zone) {
    byte[] row = replica.format() < 4 ? null : replica.store().get(key(zone.apex()));
    if (row == null) {
      return 0;
    }
    WaitingLeap waiting = Cbor.decode(row, WaitingLeap.class);
    return waiting.epoch == zone.head().epoch() && waiting.sequence == zone.head().sequence()
        ? waiting.leap
        : 0;
  }

  /** As {@link #of}, for a zone that the island ceases to number. */
  public static int take(Replica replica, Zone zone) {
    int leap = of(replica, zone);
    if (replica.format() > 3) {
      replica.store().delete(key(zone.apex()));
    }
    return leap;
  }

  /** How far a restore moves the zone on, since the time that was lost may have changed it. */
  public static int withRestore(Replica replica, Zone zone, int leap) {
    long sum = (long) of(replica, zone) + leap;
    if (sum > Integer.MAX_VALUE) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the leaps that %s owes add up to half the range of serials, so none is safe; give --serial %1$s=N, with a serial above the last that was served"
              .formatted(zone.apex()));
    }
    return (int) sum;
  }

  private static byte[] key(Name apex) {
    return Keyspace.SHOWN.key(7).raw(apex.wire()).toBytes();
  }
}
