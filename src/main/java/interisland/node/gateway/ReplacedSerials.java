package interisland.node.gateway;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.origin.serial.Descent;
import interisland.origin.serial.Leaps;
import interisland.zone.Zone;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The serials in the data folders that a restore replaces. They show where the backup's ceilings
 * were not kept, as when the backup is void.
 *
 * @param knownToAll whether every member is restored with these. If not they may only refuse, since
 *     all members must begin with the same state
 */
public record ReplacedSerials(List<Folder> folders, boolean knownToAll) {
  public static final ReplacedSerials NONE = new ReplacedSerials(List.of(), false);

  /** The serials of one folder's own zones. */
  public record Folder(Map<Name, Integer> serials, Descent descent) {
    public static Folder of(Restoration.Salvaged held) {
      return new Folder(
          held.serials(), Objects.requireNonNullElse(held.descent(), Descent.UNKNOWN));
    }
  }

  /** A serial for each zone that its ceiling would not take past the folders. */
  Map<Name, Integer> pass(List<Zone> zones, Leaps leaps) {
    Map<Name, Integer> needed = new TreeMap<>();
    for (Zone zone : zones) {
      furthest(zone, leaps).ifPresent(held -> needed.put(zone.apex(), Leaps.past(held)));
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

  private Optional<Integer> furthest(Zone zone, Leaps leaps) {
    return folders.stream()
        .flatMap(
            folder ->
                Stream.ofNullable(folder.serials().get(zone.apex()))
                    .filter(held -> leaps.isLater(zone, held, folder.descent())))
        .filter(held -> leaps.isBeyondCeiling(zone, held))
        .max(
            Comparator.comparingLong(
                held -> Integer.toUnsignedLong(held - RestoredZones.serial(zone))));
  }
}
