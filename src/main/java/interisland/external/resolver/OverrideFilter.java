package interisland.external.resolver;

import interisland.cluster.state.Replica;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.replication.partial.FormerOverrides;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import interisland.zone.lookup.Overrides;
import java.util.Arrays;

/** Keeps an island's overrides out of its resolver's zone. It runs on the state loop. */
final class OverrideFilter {
  private OverrideFilter() {}

  /**
   * A site's resolver asks the gateway about names in the island's zones, delegated ones too. It
   * may then have an override, or still have an earlier one, and neither must leave the island.
   */
  static boolean repeatsOverride(Replica replica, Name apex, Name name, Verdict verdict) {
    Zones zones = replica.zones().snapshot();
    Zone around = zones.enclosing(name);
    if (around == null || around.apex().equals(apex)) {
      return false;
    }
    for (Rr record : verdict.records()) {
      if (FormerOverrides.includes(replica, record)) {
        return true;
      }
      Answer own = Lookup.answer(zones, name, record.type(), replica.clock().now());
      if (own.zones().stream()
              .limit(1)
              .anyMatch(first -> first.zone().apex().equals(Overrides.APEX))
          && own.records().stream().anyMatch(each -> Arrays.equals(each.data(), record.data()))) {
        return true;
      }
    }
    return false;
  }
}
