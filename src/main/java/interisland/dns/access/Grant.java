package interisland.dns.access;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

  /** Whether this grant has each right and each zone of another. */
  public boolean includes(Grant other) {
    return rights.containsAll(other.rights) && other.zones.stream().allMatch(this::covers);
  }

  /** What both grants allow. Of two patterns, one covers the other, or they share no zone. */
  Grant sharedWith(Grant other) {
    return new Grant(
        holder,
        rights.stream().filter(other.rights::contains).collect(Collectors.toUnmodifiableSet()),
        Stream.concat(
                zones.stream().filter(other::covers), other.zones.stream().filter(this::covers))
            .distinct()
            .toList());
  }

  /** Whether the pattern chooses any zone of this grant. */
  public boolean overlaps(ZonePattern pattern) {
    return covers(pattern) || zones.stream().anyMatch(pattern::covers);
  }

  private boolean covers(ZonePattern pattern) {
    return zones.stream().anyMatch(own -> own.covers(pattern));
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
