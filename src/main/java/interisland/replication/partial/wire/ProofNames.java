package interisland.replication.partial.wire;

import interisland.dns.Name;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.lookup.Delegations;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The names that a validator asks for before it accepts an answer, as far as they have the same
 * origin: each apex, cut and label between the answer's zone and the highest signed one. Any thread
 * may call.
 */
public final class ProofNames {
  private ProofNames() {}

  /** The function gives the zone that encloses a name. */
  public static List<HeldName> of(Zone home, Name name, Function<Name, @Nullable Zone> enclosing) {
    List<HeldName> path = new ArrayList<>();
    int needed = 0;
    Name known = name;
    for (Zone zone = home; zone != null; ) {
      Name apex = zone.apex();
      Zone above = above(zone, enclosing);
      path.add(new HeldName(apex, apex));
      if (above != null) {
        path.add(new HeldName(above.apex(), apex));
      }
      needed = isSigned(zone, known) ? path.size() : needed;
      for (Name label = apex.parent();
          above != null && label.length() > above.apex().length();
          label = label.parent()) {
        path.add(new HeldName(above.apex(), label));
      }
      known = apex;
      zone = above;
    }
    return path.subList(0, needed);
  }

  private static @Nullable Zone above(Zone zone, Function<Name, @Nullable Zone> enclosing) {
    Zone above =
        zone.apex().isRoot() || Delegations.mayBeResolvers(zone)
            ? null
            : enclosing.apply(zone.apex().parent());
    return above != null
            && above.info().origin().equals(zone.info().origin())
            && !Delegations.mayBeResolvers(above)
        ? above
        : null;
  }

  /** A partial replica can tell only by a verdict that it holds. */
  private static boolean isSigned(Zone zone, Name name) {
    return zone.whole()
        ? zone.signing() != null
        : isProved(zone.verdict(name)) || isProved(zone.verdict(zone.apex()));
  }

  private static boolean isProved(@Nullable Verdict verdict) {
    return verdict != null
        && verdict.records().stream().anyMatch(record -> record.type() == Verdict.PROOF);
  }
}
