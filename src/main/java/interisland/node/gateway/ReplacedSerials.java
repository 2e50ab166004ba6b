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
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The serials in the data folders that a restore replaces. They show where the backup's ceilings
 * were not kept, as when the backup is void.
 *
 * @param knownToAll whether every member is restored with these. If not they may only refuse, since
 *     all members must begin with the same state
 * @param damaged whether a folder could not be read to its end. The operator must then give a leap,
 *     and so that does not take the place of what is known
 */
public record ReplacedSerials(List<Folder> folders, boolean knownToAll, boolean damaged) {
  public static final ReplacedSerials NONE = new ReplacedSerials(List.of(), false, false);

  /** The serials of one folder's own zones. */
  public record Folder(Map<Name, Integer> serials, Descent descent) {
    public static Folder of(Restoration.Salvaged held) {
      return new Folder(
          held.serials(), Objects.requireNonNullElse(held.descent(), Descent.UNKNOWN));
    }
  }

  /** The operator's leap, or the least that passes the ceilings if that is more. */
  int widen(int leap, int least) {
    if (leap < least && !knownToAll) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "that leap is below this backup's ceilings, which need over %d. Begin again on the first machine, with a greater --leap"
              .formatted(least));
    }
    return Math.max(leap, least);
  }

  /**
   * A serial for each zone that its ceiling, or the leap, would not take past the folders.
   *
   * @param ceilings those that the zones must pass too
   */
  Map<Name, Integer> pass(List<Zone> zones, Leaps leaps, Map<Name, Integer> ceilings) {
    Map<Name, Integer> needed = new TreeMap<>();
    for (Zone zone : zones) {
      Stream<Integer> pastCeiling =
          Stream.ofNullable(ceilings.get(zone.apex()))
              .filter(ceiling -> leaps.isBeyondCeiling(zone, ceiling))
              .map(ceiling -> ceiling + 1);
      Stream.concat(beyond(zone, leaps).map(Leaps::past), pastCeiling)
          .max(
              Comparator.comparingLong(
                  next -> Integer.toUnsignedLong(next - RestoredZones.serial(zone))))
          .ifPresent(next -> needed.put(zone.apex(), next));
    }
    if (needed.isEmpty() || knownToAll) {
      return needed;
    }
    throw new Refusal(
        Refusal.Reason.CONFLICT,
        "the data folder has serials above this backup's ceilings or your leap, so clients would see older ones. Restore a later backup, or begin again on the first machine, and add"
            + needed.entrySet().stream()
                .map(
                    each ->
                        " --serial "
                            + each.getKey()
                            + "="
                            + Integer.toUnsignedString(each.getValue()))
                .collect(Collectors.joining()));
  }

  private Stream<Integer> beyond(Zone zone, Leaps leaps) {
    return folders.stream()
        .flatMap(
            folder ->
                Stream.ofNullable(folder.serials().get(zone.apex()))
                    .filter(held -> leaps.isLater(zone, held, folder.descent())))
        .filter(held -> leaps.isBeyondCeiling(zone, held));
  }
}
