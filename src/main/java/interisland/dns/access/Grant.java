package interisland.dns.access;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * What the holder of a token or key may do.
 *
 * @param holder the token's or key's name, which is no secret
 */
public record Grant(String holder, Set<Right> rights, List<ZonePattern> zones) {
  public static Grant everything(String holder) {
    return new Grant(holder, EnumSet.allOf(Right.class), List.of(ZonePattern.ALL));
  }

  public boolean allows(Right right, Name apex) {
    return rights.contains(right) && ZonePattern.anyMatches(zones, apex);
  }

  /** Whether the right covers the zone at a suffix, and every zone below it. */
  public boolean allowsWithin(Right right, Name suffix) {
    return allows(right, suffix)
        && zones.stream()
            .anyMatch(each -> each.name().isWildcard() && suffix.isWithin(each.base()));
  }

  public boolean allowsEverywhere(Right right) {
    return rights.contains(right) && zones.contains(ZonePattern.ALL);
  }

  /** Whether this grant has each right and each pattern of another, or all zones. */
  public boolean includes(Grant other) {
    return rights.containsAll(other.rights)
        && (zones.contains(ZonePattern.ALL) || zones.containsAll(other.zones));
  }

  /** Throws a refusal unless the right covers this zone. */
  public void require(Right right, Name apex) {
    if (!allows(right, apex)) {
      throw forbidden(right, "zone " + apex);
    }
  }

  /** Throws a refusal unless the right covers every zone, as acts on a whole island need. */
  public void require(Right right) {
    if (!allowsEverywhere(right)) {
      throw forbidden(right, "the whole island");
    }
  }

  private Refusal forbidden(Right right, String scope) {
    return new Refusal(
        Refusal.Reason.FORBIDDEN, "'" + holder + "' lacks the " + right + " right for " + scope);
  }
}
