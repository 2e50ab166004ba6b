package interisland.zone.lookup;

import interisland.dns.Name;
import interisland.zone.Claim;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A suffix keeps its island's root or {@code arpa} zone from denying the names below it, but does
 * not hide those that the zone has records for. Any thread may call.
 */
public final class MergedNames {
  private MergedNames() {}

  /**
   * Whether one of an origin's zones is a catch-all above the suffix, which any update can give
   * names there.
   */
  public static boolean liesUnder(Name suffix, Function<Name, @Nullable Zone> zones) {
    return LocalZones.CATCH_ALLS.stream()
        .filter(apex -> suffix.isWithin(apex) && !suffix.equals(apex))
        .map(zones)
        .anyMatch(zone -> zone != null && zone.whole());
  }

  /**
   * For a name that no zone encloses: the zone beyond its suffix, if that may have the name. A
   * replica that cannot tell counts only if its origin's list says that it may have names there.
   */
  public static @Nullable Zone beyond(Zones zones, Name name) {
    Claim nearest = zones.claim(name);
    if (nearest == null) {
      return null;
    }
    for (Name above = nearest.suffix(); ; above = above.parent()) {
      Claim claim = zones.claim(above);
      if (claim == null || !claim.listed() || !claim.island().equals(nearest.island())) {
        return null;
      }
      Zone zone = zones.get(above);
      if (zone != null) {
        boolean mayHave =
            (zone.whole() && !zone.info().withheld()) || nearest.state() == Claim.State.MERGED;
        return mayHave && zone.info().origin().equals(claim.island()) ? zone : null;
      }
      if (above.isRoot()) {
        return null;
      }
    }
  }

  /** The zone {@link #beyond} the name's suffix, unless it is known not to have the name. */
  static @Nullable Zone zoneOf(Zones zones, ChainStep link) {
    if (zones.claim(link.name, 0, link.length) == null) {
      return null;
    }
    Name name = link.toName();
    Zone zone = beyond(zones, name);
    return zone != null && (zone.info().withheld() || zone.verdict(name) == null || has(zone, name))
        ? zone
        : null;
  }

  /** Whether the zone has records of the name's own. A wildcard does not reach past a suffix. */
  public static boolean has(Zone zone, Name name) {
    Verdict verdict = zone.verdict(name);
    return verdict != null
        && verdict.kind() == Verdict.Kind.EXISTS
        && verdict.wildcardEncloser() == 0
        && (zone.whole() ? zone.at(name) : verdict.records())
            .stream().anyMatch(record -> record.type() != Verdict.PROOF);
  }
}
