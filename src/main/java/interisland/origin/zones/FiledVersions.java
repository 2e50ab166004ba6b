package interisland.origin.zones;

import interisland.base.codec.Cbor;
import interisland.cluster.state.Replica;
import interisland.dns.Name;
import interisland.origin.zones.OwnZoneCommand.Filed;
import interisland.origin.zones.OwnZoneCommand.Filing;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.util.OptionalLong;

/**
 * For each own zone, the last versions that the operator is known to have in a file. What came
 * after them may exist nowhere else. The state loop owns it, and it has rows from format 4 on.
 */
public final class FiledVersions {
  /** Stands for a version that is not in the zone's present history. */
  private static final long NONE = -1;

  /** Sequences in the history of one epoch. */
  private record Row(long epoch, long loaded, long exported) {}

  private final Replica replica;

  FiledVersions(Replica replica) {
    this.replica = replica;
  }

  /** The sequence at which the zone was added or last loaded. Empty if a restore came after. */
  public OptionalLong loaded(Zone zone) {
    long loaded = row(zone).loaded;
    return loaded == NONE ? OptionalLong.empty() : OptionalLong.of(loaded);
  }

  /** Whether the zone's present version has been exported or loaded. */
  public boolean isInAFile(Zone zone) {
    Row row = row(zone);
    return Math.max(row.loaded, row.exported) >= zone.head().sequence();
  }

  void begin(Zone zone, long sequence) {
    put(zone.apex(), new Row(zone.head().epoch(), sequence, NONE));
  }

  void note(Zone zone, Filed filed) {
    Head head = zone.head();
    if (filed.epoch() == head.epoch() && filed.sequence() <= head.sequence()) {
      Row row = row(zone);
      put(
          zone.apex(),
          filed.how() == Filing.LOADED
              ? new Row(row.epoch, Math.max(row.loaded, filed.sequence()), row.exported)
              : new Row(row.epoch, row.loaded, Math.max(row.exported, filed.sequence())));
    }
  }

  void forget(Name apex) {
    if (replica.format() > 3) {
      replica.store().delete(key(apex));
    }
  }

  /** With no row, every transaction of the zone counts as an update. */
  private Row row(Zone zone) {
    long epoch = zone.head().epoch();
    byte[] stored = replica.store().get(key(zone.apex()));
    Row row = stored == null ? new Row(epoch, 0, NONE) : Cbor.decode(stored, Row.class);
    return row.epoch == epoch ? row : new Row(epoch, NONE, NONE);
  }

  private void put(Name apex, Row row) {
    if (replica.format() > 3) {
      replica.store().put(key(apex), Cbor.encode(row));
    }
  }

  private static byte[] key(Name apex) {
    return OwnZones.key(OwnZones.FILED, apex).toBytes();
  }
}
