package interisland.node.admin;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.node.gateway.Island;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A hidden pattern whose names other islands can read all the same. A pattern chooses only whole
 * zones, and these names are in a zone that it does not choose.
 */
record Exposure(ZonePattern pattern, Name zone) {
  /** Call it on the state loop. */
  static List<Exposure> of(Island island, List<ZonePattern> hidden) {
    Zones zones = island.state().zones().snapshot();
    List<Exposure> found = new ArrayList<>();
    for (ZonePattern pattern : hidden) {
      for (Name apex = pattern.base(); ; apex = apex.parent()) {
        Zone zone = zones.get(apex);
        if (zone != null
            && isPublished(island, zone)
            && (zone.whole()
                ? hasNames(zone, pattern) || hasWildcardFor(zones, zone, pattern.base())
                : fetches(island, zone, pattern))) {
          found.add(new Exposure(pattern, apex));
        }
        if (apex.isRoot()) {
          break;
        }
      }
    }
    found.addAll(zonesBelow(island, zones, Set.copyOf(hidden)));
    return found;
  }

  private static boolean isPublished(Island island, Zone zone) {
    return zone.info().origin().equals(island.state().island())
        && !island.feeds().isHidden(zone.apex());
  }

  /** A pattern with no star chooses none of the zones below its name. */
  private static List<Exposure> zonesBelow(Island island, Zones zones, Set<ZonePattern> hidden) {
    return zones.all().stream()
        .filter(zone -> isPublished(island, zone))
        .flatMap(
            zone ->
                Stream.iterate(zone.apex(), name -> !name.isRoot(), Name::parent)
                    .map(name -> new ZonePattern(name.parent()))
                    .filter(hidden::contains)
                    .map(pattern -> new Exposure(pattern, zone.apex())))
        .toList();
  }

  /** Whether a wildcard of the zone answers, here as elsewhere, for a name that it lacks. */
  private static boolean hasWildcardFor(Zones zones, Zone zone, Name absent) {
    for (Name name = absent; zones.get(name) == null; name = name.parent()) {
      if (zone.exists(name.parent())) {
        return zone.exists(ZonePattern.below(name.parent()).name());
      }
    }
    return false;
  }

  /** A copy has all of a zone's records, also those under another zone's apex. */
  private static boolean hasNames(Zone zone, ZonePattern pattern) {
    return pattern.base().equals(zone.apex()) ? zone.size() > 1 : zone.exists(pattern.base());
  }

  /** A resolver keeps back only the names under the apex of a hidden zone. */
  private static boolean fetches(Island island, Zone resolved, ZonePattern pattern) {
    Zones zones = island.state().zones().snapshot();
    for (Name name = pattern.base(); !name.equals(resolved.apex()); name = name.parent()) {
      if (zones.get(name) != null || island.feeds().isHiddenByName(name)) {
        return false;
      }
    }
    return true;
  }
}
