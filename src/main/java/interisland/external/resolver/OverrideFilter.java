package interisland.external.resolver;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.replication.partial.FormerOverrides;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Delegations;
import interisland.zone.lookup.Lookup;
import interisland.zone.lookup.Overrides;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Keeps an island's overrides out of its resolver's zone. */
final class OverrideFilter {
  private OverrideFilter() {}

  /**
   * A site's resolver asks the gateway about names in the island's zones, delegated ones too. It
   * may then have an override, or still have an earlier one, and neither must leave the island. It
   * runs on the state loop.
   */
  static boolean repeatsOverride(StateContext replica, Name apex, Name name, Verdict verdict) {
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

  /**
   * Whether a denial of a type at a name that exists may be an override's. The gateway's SOA shows
   * that, as the name's real servers give their own. A denial without an SOA shows nothing, so it
   * is not believed while the name is overridden. Any thread may call.
   */
  static boolean mayDeny(Zones zones, Name name, int type, @Nullable Rr soa) {
    boolean overridden = Overrides.has(zones, name);
    if (soa == null) {
      return overridden;
    }
    Rr ours = Overrides.denial(zones, name);
    if (!soa.owner().equals(ours.owner())
        || !Name.fromWire(soa.data(), 0).equals(Name.fromWire(ours.data(), 0))) {
      return false;
    }
    Zone around = zones.enclosing(name);
    if (overridden || around == null || Delegations.isResolvers(around)) {
      return overridden;
    }
    // The override may just have ended. Below a cut, the zone itself denies nothing but DS.
    Verdict verdict = around.verdict(name);
    return type != Type.DS && verdict != null && verdict.kind() == Verdict.Kind.DELEGATED;
  }
}
