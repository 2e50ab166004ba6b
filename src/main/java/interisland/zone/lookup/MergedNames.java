package interisland.zone.lookup;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.zone.Claim;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import org.jspecify.annotations.Nullable;

/**
 * A suffix keeps its island's root or {@code arpa} zone from denying the names below it, but does
 * not hide those that the zone has records for. Any thread may call.
 */
final class MergedNames {
  private MergedNames() {}

  /** For a name that no zone encloses: the whole zone beyond its suffix that has it, if any. */
  static @Nullable Zone zoneOf(Zones zones, ChainStep link) {
    Claim nearest = zones.claim(link.name, 0, link.length);
    if (nearest == null) {
      return null;
    }
    for (Name above = nearest.suffix(); ; above = above.parent()) {
      Claim claim = zones.claim(above);
      if (claim == null
          || !claim.island().equals(nearest.island())
          || zones.isUnlisted(above.wire(), 0, above.length())) {
        return null;
      }
      Zone zone = zones.get(above);
      if (zone != null) {
        return zone.info().origin().equals(claim.island()) && shows(zone, link.toName())
            ? zone
            : null;
      }
      if (above.isRoot()) {
        return null;
      }
    }
  }

  private static boolean shows(Zone zone, Name name) {
    return zone.whole()
        && !zone.info().withheld()
        && !zone.at(name).isEmpty()
        && requireNonNull(zone.verdict(name)).kind() == Verdict.Kind.EXISTS;
  }
}
