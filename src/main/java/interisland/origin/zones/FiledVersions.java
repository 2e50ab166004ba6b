package interisland.origin.zones;

import interisland.base.codec.Cbor;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.origin.serial.RestoredSerials;
import interisland.origin.zones.OwnZoneCommand.Filed;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For each own zone, the last versions that the operator is known to have in a file. What came
 * after them may exist nowhere else. The state loop owns it, and it has rows from format 4 on.
 */
public final class FiledVersions {
  /** Stands for a version that is not in the zone's present history. */
  private static final long NONE = -1;

  private static final int LOADS_KEPT = 100;

  /**
   * Tells loads from updates in a zone's history.
   *
   * @param after the sequence after which every load that changed the zone is among the steps
   */
  public record Loads(long after, List<Long> steps) {
    private Loads with(long step) {
      if (step <= after || steps.contains(step)) {
        return this;
      }
      List<Long> all = Stream.concat(steps.stream(), Stream.of(step)).sorted().toList();
      return all.size() > LOADS_KEPT
          ? new Loads(all.getFirst(), all.subList(1, all.size()))
          : new Loads(after, all);
    }
  }

  /**
   * Sequences in the history of one epoch.
   *
   * @param loads null from an upgrade until the next load, as earlier formats noted none
   */
  private record Row(long epoch, long loaded, long exported, @Nullable Loads loads) {}

  private final StateContext replica;

  FiledVersions(StateContext replica) {
    this.replica = replica;
  }

  /**
   * The sequence at which the zone was added or last loaded. Empty from a restore until a load is
   * forced.
   */
  public OptionalLong loaded(Zone zone) {
    long loaded = row(zone).loaded;
    return loaded == NONE ? OptionalLong.empty() : OptionalLong.of(loaded);
  }

  public Loads loads(Zone zone) {
    return Objects.requireNonNullElse(row(zone).loads, new Loads(0, List.of()));
  }

  /** Whether the zone's present version has been exported or loaded. */
  public boolean isInAFile(Zone zone) {
    Row row = row(zone);
    return Math.max(row.loaded, row.exported) >= zone.head().sequence();
  }

  void begin(Zone zone, long sequence) {
    Loads loads = sequence == zone.head().sequence() ? new Loads(sequence, List.of()) : null;
    put(zone.apex(), new Row(zone.head().epoch(), sequence, NONE, loads));
  }

  void note(Zone zone, Filed filed) {
    Head head = zone.head();
    if (filed.epoch() == head.epoch() && filed.sequence() <= head.sequence()) {
      Row row = row(zone);
      long at = filed.sequence();
      // Steps that are not known to be loads count as updates, unless the first load is forced.
      Loads first = new Loads(filed.forced() ? at : 0, List.of());
      Loads loads = Objects.requireNonNullElse(row.loads, first);
      // No load can be compared with the updates that a restore folded into the first version, so
      // only the operator can say that a file replaces them. Any other file counts as an export.
      long loaded = row.loaded == NONE && !filed.forced() ? NONE : Math.max(row.loaded, at);
      long exported = Math.max(row.exported, at);
      put(
          zone.apex(),
          switch (filed.how()) {
            case LOADED -> new Row(row.epoch, loaded, exported, loads.with(at));
            case MATCHED -> new Row(row.epoch, loaded, exported, loads);
            case EXPORTED -> new Row(row.epoch, row.loaded, exported, row.loads);
          });
    }
  }

  void forget(Name apex) {
    replica.store().delete(key(apex));
  }

  /**
   * With no row, the zone came with the island, and every transaction of it counts as an update. A
   * restore may have folded some into its first version.
   */
  private Row row(Zone zone) {
    long epoch = zone.head().epoch();
    byte[] stored = replica.store().get(key(zone.apex()));
    if (stored == null && RestoredSerials.of(replica, zone.apex()).backup() == null) {
      return new Row(epoch, 0, NONE, new Loads(0, List.of()));
    }
    Row row = stored == null ? null : Cbor.decode(stored, Row.class);
    return row != null && row.epoch == epoch
        ? row
        : new Row(epoch, NONE, NONE, new Loads(0, List.of()));
  }

  private void put(Name apex, Row row) {
    replica.store().put(key(apex), Cbor.encode(row));
  }

  private static byte[] key(Name apex) {
    return OwnZones.key(OwnZones.FILED, apex).toBytes();
  }
}
