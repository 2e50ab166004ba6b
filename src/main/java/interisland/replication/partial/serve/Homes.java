package interisland.replication.partial.serve;

import interisland.dns.Name;
import interisland.zone.Claim;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.LocalZones;
import interisland.zone.lookup.MergedNames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the zones in which an origin answers a request.
 *
 * @param island the origin
 */
record Homes(String island, Zones zones, Subscriptions subscriptions) {
  /**
   * The own zones that speak for a name: two at an apex, as the zone above holds the DS set, and
   * none while it is closed.
   */
  List<Zone> of(Name name) {
    if (subscriptions.lists.isClosed(name)) {
      return List.of();
    }
    List<Zone> homes = new ArrayList<>(2);
    for (Name start : List.of(name, name.parent())) {
      Zone zone = own(enclosing(start));
      if (zone != null && (homes.isEmpty() || !homes.getFirst().apex().equals(zone.apex()))) {
        homes.add(zone);
      }
    }
    Zone resolver = homes.isEmpty() ? null : resolving(homes.getFirst(), name);
    if (resolver != null && !homes.contains(resolver)) {
      homes.add(resolver);
    }
    return homes;
  }

  /** The own root zone, if the name is delegated. The asker learns from it whether it resolves. */
  @Nullable Zone resolving(Zone zone, Name name) {
    Zone root = !zone.apex().isRoot() ? own(zones.get(Name.ROOT)) : null;
    Verdict verdict = root == null ? null : subscriptions.verdictToTell(zone, name);
    return verdict != null
            && verdict.kind() == Verdict.Kind.DELEGATED
            && !LocalZones.covers(Name.ROOT, name)
        ? root
        : null;
  }

  /**
   * The zone that answers a name for other islands. A hidden zone's names belong to the zone above
   * it, also while the hidden zone is awaited.
   */
  private @Nullable Zone enclosing(Name name) {
    if (subscriptions.lists.isElsewhere(name)) {
      return null;
    }
    Zone zone = zones.enclosing(name);
    Name hidden;
    if (zone != null) {
      hidden = zone.info().origin().equals(island) && own(zone) == null ? zone.apex() : null;
    } else {
      zone = MergedNames.beyond(zones, name);
      Claim claim = zones.claim(name);
      hidden =
          claim != null && claim.awaited() && claim.island().equals(island) ? claim.suffix() : null;
    }
    return hidden != null && !hidden.isRoot() ? enclosing(hidden.parent()) : zone;
  }

  @Nullable Zone own(@Nullable Zone zone) {
    return zone != null && subscriptions.isOffered(zone) ? zone : null;
  }
}
