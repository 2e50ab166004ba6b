package interisland.node.admin;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.node.gateway.Island;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.ArrayList;
import java.util.List;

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
            && zone.info().origin().equals(island.state().island())
            && !island.feeds().isHidden(apex)
            && (zone.whole() ? hasNames(zone, pattern) : fetches(island, zone, pattern))) {
          found.add(new Exposure(pattern, apex));
        }
        if (apex.isRoot()) {
          break;
        }
      }
    }
    return found;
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
