package interisland.node.gateway;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.origin.serial.Leaps;
import interisland.origin.serial.SerialGuard;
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

  /** The serials of one folder's own zones, and its {@link Leaps#round}. */
  public record Folder(Map<Name, Integer> serials, long round) {
    public static final Folder UNREAD = new Folder(Map.of(), 0);

    public static Folder of(Restoration.Salvaged held) {
      return new Folder(held.serials(), Objects.requireNonNullElse(held.round(), 0L));
    }
  }

  /** A serial for each numbered zone that its ceiling would not take past the folders. */
  Map<Name, Integer> pass(String island, List<Zone> zones, Leaps leaps) {
    Map<Name, Integer> needed = new TreeMap<>();
    for (Zone zone : zones) {
      if (knownToAll || SerialGuard.isNumberedBy(island, zone)) {
        furthest(zone, leaps)
            .map(held -> leaps.goPast(zone, held))
            .ifPresent(past -> needed.put(zone.apex(), past));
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

  private Optional<Integer> furthest(Zone zone, Leaps leaps) {
    return folders.stream()
        .flatMap(
            folder ->
                Stream.ofNullable(folder.serials().get(zone.apex()))
                    .filter(held -> leaps.isBeyondCeiling(zone, held, folder.round())))
        .max(
            Comparator.comparingLong(
                held -> Integer.toUnsignedLong(held - RestoredZones.serial(zone))));
  }
}
