package interisland.dns.access;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the holder of a token or key may do.
 *
 * @param holder the token's or key's name, which is no secret
 */
public record Grant(String holder, Set<Right> rights, List<ZonePattern> zones, Scope scope) {
  public Grant(String holder, Set<Right> rights, List<ZonePattern> zones) {
    this(holder, rights, zones, Scope.ALL);
  }

  public static Grant everything(String holder) {
    return new Grant(holder, EnumSet.allOf(Right.class), List.of(ZonePattern.ALL));
  }

  public boolean allows(Right right, Name apex) {
    return has(right) && ZonePattern.anyMatches(zones, apex);
  }

  /** Most orders could change any record, so a narrower scope allows none. */
  private boolean has(Right right) {
    return rights.contains(right) && (right != Right.ADMIN || scope.isAll());
  }

  /** For the orders that read a zone, or that change it as an update does, within the scope. */
  public void requireToEdit(Name apex) {
    new Grant(holder, rights, zones).require(Right.ADMIN, apex);
  }

  /** Whether the right covers the zone at a suffix, and every zone below it. */
  public boolean allowsWithin(Right right, Name suffix) {
    return allows(right, suffix)
        && zones.stream()
            .anyMatch(each -> each.name().isWildcard() && suffix.isWithin(each.base()));
  }

  public boolean allowsEverywhere(Right right) {
    return has(right) && zones.contains(ZonePattern.ALL);
  }

  /** Whether this grant has each right, zone, name and type of another. */
  public boolean includes(Grant other) {
    return rights.containsAll(other.rights)
        && ZonePattern.allCovered(other.zones, zones)
        && scope.includes(other.scope);
  }

  /** What both grants allow. */
  Grant sharedWith(Grant other) {
    return new Grant(
        holder,
        rights.stream().filter(other.rights::contains).collect(Collectors.toUnmodifiableSet()),
        ZonePattern.shared(zones, other.zones),
        scope.sharedWith(other.scope));
  }

  /** Whether the pattern chooses any zone of this grant. */
  public boolean overlaps(ZonePattern pattern) {
    return pattern.isCovered(zones) || zones.stream().anyMatch(pattern::covers);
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

  private Refusal forbidden(Right right, String where) {
    return new Refusal(
        Refusal.Reason.FORBIDDEN,
        rights.contains(right) && !has(right)
            ? "'%s' has `names` or `types`, so its only orders are `zone load`, `zone export` and `history`"
                .formatted(holder)
            : "'" + holder + "' lacks the " + right + " right for " + where);
  }
}
