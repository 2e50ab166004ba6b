package interisland.node.convert;

import interisland.dns.Name;
import interisland.external.resolver.Outside;
import interisland.node.gateway.Island;
import interisland.zone.Zone;
import interisland.zone.lookup.LocalZones;

/**
 * Drops the names that an early version fetched from a resolver, and that are now answered locally.
 * Each one that had an answer moves its zone's serial on by one, as any dropped name does.
 */
final class LocalNamesStep implements Step {
  @Override
  public void amend(Format4 old, Island island) {
    Outside outside = island.outside();
    for (Zone zone : island.state().zones().snapshot().all()) {
      for (Name name : outside.namesAt(zone.apex())) {
        if (LocalZones.covers(zone.apex(), name)) {
          outside.unused(zone.apex(), name);
        }
      }
    }
  }
}
