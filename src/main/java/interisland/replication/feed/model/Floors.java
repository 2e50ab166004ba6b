package interisland.replication.feed.model;

import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.feed.wire.FeedTable;
import interisland.zone.Zone;

/**
 * How far this island may have shown a remote zone that it has since emptied or removed. An
 * origin's sequences rise across all the lives of an apex in one epoch, so whatever comes next must
 * get that far before it is shown (P2). The state loop owns it.
 */
public final class Floors {
  private record Floor(long epoch, long sequence) {}

  private final Store store;

  public Floors(Store store) {
    this.store = store;
  }

  /** Raises the zone's floor to its present sequence. */
  public void raise(Zone zone) {
    raise(zone, zone.head().sequence());
  }

  public void raise(Zone zone, long sequence) {
    long epoch = zone.head().epoch();
    if (sequence > of(zone.info().origin(), zone.apex(), epoch)) {
      store.put(key(zone.info().origin(), zone.apex()), Cbor.encode(new Floor(epoch, sequence)));
    }
  }

  /**
   * Removes and returns the floor, or 0. The caller keeps it from now on, in the zone's head or
   * holding.
   */
  public long take(String origin, Name apex, long epoch) {
    long sequence = of(origin, apex, epoch);
    if (sequence > 0) {
      store.delete(key(origin, apex));
    }
    return sequence;
  }

  private long of(String origin, Name apex, long epoch) {
    byte[] row = store.get(key(origin, apex));
    Floor floor = row == null ? null : Cbor.decode(row, Floor.class);
    return floor != null && floor.epoch == epoch ? floor.sequence : 0;
  }

  private static byte[] key(String origin, Name apex) {
    return FeedTable.FLOORS.key(origin).raw(apex.wire()).toBytes();
  }
}
