package interisland.zone.lookup;

import interisland.dns.Name;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import org.jspecify.annotations.Nullable;

/**
 * A change of zones loses no held name: the zone that had it answers, at its own serial and age,
 * until the name's new zone can. That <em>stand-in</em> is one of these, from the same origin:
 *
 * <ul>
 *   <li>the partial replica whose place a full copy has taken, while the copy is behind it;
 *   <li>a partial replica whose zone has been removed, while another partial one has the name;
 *   <li>a partial zone above, from which the name's zone was split. The new zone may well have
 *       names that this one denies or makes from a wildcard, so only a name's own records count.
 * </ul>
 *
 * <p>Any thread may call.
 */
public final class StandIns {
  private StandIns() {}

  /** The zone that answers for a name because its own zone cannot, if any. */
  public static @Nullable Zone of(Zones zones, Name name) {
    Zone home = zones.enclosing(name);
    return home == null || (isShown(home) && (home.whole() || home.verdict(name) != null))
        ? null
        : of(zones, home, name.wire(), name.length());
  }

  /**
   * For a name that {@code home} cannot answer. It allocates nothing unless there is a candidate.
   */
  static @Nullable Zone of(Zones zones, Zone home, byte[] name, int length) {
    if (home.info().barred() || home.info().unsound()) {
      return null;
    }
    int homeAt = length - home.apex().length();
    for (int at = 0; at < length; at += name[at] + 1) {
      Zone former = zones.former(name, at, length);
      if (former != null
          && isOfOneOrigin(home, former)
          && (at == homeAt || (!home.whole() && !home.info().behind()))
          && former.verdict(Name.fromWire(name, 0)) != null) {
        return former;
      }
    }
    for (int at = homeAt; !home.info().behind() && name[at] != 0; ) {
      at += name[at] + 1;
      Zone above = zones.enclosing(name, at, length);
      if (above == null || above.whole() || !isOfOneOrigin(home, above)) {
        return null;
      }
      // Any other zone has a verdict on the apex below it in its own right.
      if (isShown(above)
          && (homeAt > 0 || Delegations.isResolvers(above))
          && hasOwnRecords(above.verdict(Name.fromWire(name, 0)))) {
        return above;
      }
      at = length - above.apex().length();
    }
    return null;
  }

  private static boolean hasOwnRecords(@Nullable Verdict verdict) {
    return verdict != null
        && verdict.kind() == Verdict.Kind.EXISTS
        && verdict.wildcardEncloser() == 0;
  }

  private static boolean isShown(Zone zone) {
    return zone.soa() != null && !zone.info().withheld();
  }

  private static boolean isOfOneOrigin(Zone one, Zone other) {
    return one.info().origin().equals(other.info().origin());
  }
}
