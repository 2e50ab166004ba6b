package interisland.origin.serial;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.zone.Zone;
import interisland.zone.lookup.Overrides;

/** Gives the {@link SerialLimit}s of own zones. Make one for each command. */
public final class SerialLimits {
  private final StateContext state;
  private final IslandSerials island;

  public SerialLimits(StateContext state) {
    this.state = state;
    island = IslandSerials.read(state);
  }

  /** The limit of a zone that the island numbers, and that is at this serial. */
  public SerialLimit of(Name apex, int serial) {
    ApexSerials record = ApexSerials.recall(state.store(), apex);
    Line line = record.line == null ? island.lineOfUnchanged(serial) : record.line;
    if (record.line == null || record.inherited != null) {
      record.line = line;
      record.inherited = null;
      record.write(state.store(), apex);
    }
    return new SerialLimit(state.store(), apex, line, record.hold, island, island.now(state));
  }

  /** Whether such a zone may take one more serial. It changes nothing. */
  public boolean allowsNext(Name apex, int serial) {
    Line stored = ApexSerials.read(state.store(), apex).line;
    Line line = stored == null ? island.lineOfUnchanged(serial) : stored;
    return line.height(serial) < line.limit(island.now(state), island.settled);
  }

  /** The serial for a change of the overrides, or a refusal. */
  public int nextOfOverrides() {
    Zone zone = Overrides.zone(state.zones().snapshot());
    if (zone == null) {
      return island.firstOverride(state);
    }
    int serial = OwnSerials.serialOf(zone);
    of(zone.apex(), serial).admit(serial, serial + 1);
    return serial + 1;
  }
}
