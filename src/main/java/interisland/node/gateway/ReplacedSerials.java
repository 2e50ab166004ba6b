package interisland.node.gateway;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.origin.serial.Leaps;
import interisland.zone.Zone;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The serials in the data folders that a restore replaces. They show where the backup's ceilings
 * were not kept, as when the backup is void.
 *
 * @param knownToAll whether every member is restored with these. If not they may only refuse, since
 *     all members must begin with the same state
 */
public record ReplacedSerials(Map<Name, Integer> serials, boolean knownToAll) {
  public static final ReplacedSerials NONE = new ReplacedSerials(Map.of(), false);

  /** A serial for each of the zones that its ceiling would not take past the folders. */
  Map<Name, Integer> pass(List<Zone> zones, Leaps leaps) {
    Map<Name, Integer> needed = new TreeMap<>();
    for (Zone zone : zones) {
      Integer held = serials.get(zone.apex());
      Integer past = held == null ? null : leaps.serialPast(zone, held);
      if (past != null) {
        needed.put(zone.apex(), past);
      }
    }
    if (needed.isEmpty() || knownToAll) {
      return needed;
    }
    throw new Refusal(
        Refusal.Reason.CONFLICT,
        "the data folder has serials above this backup's ceilings, so clients would see older ones. Restore a later backup, or begin again on the first machine, and add"
            + needed.entrySet().stream()
                .map(
                    each ->
                        " --serial "
                            + each.getKey()
                            + "="
                            + Integer.toUnsignedString(each.getValue()))
                .collect(Collectors.joining()));
  }
}
