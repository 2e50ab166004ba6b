package interisland.origin.serial;

import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.zone.Zone;

/**
 * The own zones that had moved away before a restore brought them back. The island may have shown
 * the new origin's zone since the backup, so each is held back until it is removed or rewound, even
 * if its suffix comes back: nobody tells how far those serials got. They are noted from format 4.
 */
public final class LapsedZones {
  private LapsedZones() {}

  /** For an own zone that lost its suffix before the epoch began. */
  public static void hold(StateContext replica, Name apex) {
    Zone zone = replica.zones().snapshot().get(apex);
    if (zone != null
        && SerialGuard.isNumberedBy(replica.island(), zone)
        && !zone.info().behind()
        && RestoredSerials.of(replica, apex).first() != null) {
      replica.store().put(key(apex), new byte[0]);
      replica.zones().setInfo(apex, zone.info().withWithheld(true));
    }
  }

  public static boolean has(Store store, Name apex) {
    return store.get(key(apex)) != null;
  }

  static void end(Store store, Name apex) {
    store.delete(key(apex));
  }

  private static byte[] key(Name apex) {
    return Keyspace.SHOWN.key(5).raw(apex.wire()).toBytes();
  }
}
