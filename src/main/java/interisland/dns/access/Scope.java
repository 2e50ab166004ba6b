package interisland.dns.access;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * The records that a key or a token may change, within its zones.
 *
 * @param types null for every type
 */
public record Scope(List<ZonePattern> names, @Nullable Set<Integer> types) {
  public static final Scope ALL = new Scope(List.of(ZonePattern.ALL), null);

  public boolean isAll() {
    return types == null && names.contains(ZonePattern.ALL);
  }

  public boolean includes(Scope other) {
    return ZonePattern.allCovered(other.names, names)
        && (types == null || (other.types != null && types.containsAll(other.types)));
  }

  Scope sharedWith(Scope other) {
    Set<Integer> theirs = other.types;
    return new Scope(
        ZonePattern.shared(names, other.names),
        types == null || theirs == null
            ? (types == null ? theirs : types)
            : types.stream().filter(theirs::contains).collect(Collectors.toUnmodifiableSet()));
  }

  /** Refuses a change of a set. For {@link Type#ANY} it judges the name alone. */
  public void require(String holder, Name owner, int type) {
    if (!ZonePattern.anyMatches(names, owner)
        || (types != null && type != Type.ANY && !types.contains(type))) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          "'%s' may not change %s %s".formatted(holder, owner, Type.string(type)));
    }
  }
}
