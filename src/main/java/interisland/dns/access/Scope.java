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
 * The records that a key or a token may change, within its zones. NS, DS and DNAME decide the
 * answers for all names below their owner. So they need the right to those too, unless they are
 * listed as types.
 *
 * @param types null for every type
 */
public record Scope(List<ZonePattern> names, @Nullable Set<Integer> types) {
  public static final Scope ALL = new Scope(List.of(ZonePattern.ALL), null);

  private static final Set<Integer> REDIRECTING = Set.of(Type.NS, Type.DS, Type.DNAME);

  public boolean isAll() {
    return types == null && names.contains(ZonePattern.ALL);
  }

  public boolean includes(Scope other) {
    return ZonePattern.allCovered(other.names, names)
        && (other.types == null
            ? types == null
            : other.types.stream().allMatch(type -> allowsAtEach(type, other.names)));
  }

  Scope sharedWith(Scope other) {
    List<ZonePattern> shared = ZonePattern.shared(names, other.names);
    Set<Integer> listed = types == null ? other.types : types;
    return new Scope(
        shared,
        listed == null
            ? null
            : listed.stream()
                .filter(type -> allowsAtEach(type, shared) && other.allowsAtEach(type, shared))
                .collect(Collectors.toUnmodifiableSet()));
  }

  /** A scope that judges these names alike, and has no pattern that does not bear on them. */
  public Scope about(List<Name> owners) {
    return new Scope(
        names.stream()
            .filter(
                each -> owners.stream().anyMatch(it -> each.matches(it) || coversBelow(each, it)))
            .toList(),
        types);
  }

  /** Refuses a change of a set. For {@link Type#ANY} it judges the name alone. */
  public void require(String holder, Name owner, int type) {
    boolean named = ZonePattern.anyMatches(names, owner);
    if (!named || (type != Type.ANY && !allows(type, owner))) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          "'%s' may not change %s %s".formatted(holder, owner, Type.string(type))
              + (named && types == null
                  ? ", which would redirect the names below it; give it those, or list that type"
                  : ""));
    }
  }

  private boolean allowsAtEach(int type, List<ZonePattern> owners) {
    return owners.stream().allMatch(each -> allows(type, each.name()));
  }

  private boolean allows(int type, Name owner) {
    return types != null
        ? types.contains(type)
        : !REDIRECTING.contains(type) || names.stream().anyMatch(each -> coversBelow(each, owner));
  }

  /** Whether a pattern chooses every name below this one. */
  private static boolean coversBelow(ZonePattern pattern, Name owner) {
    return pattern.name().isWildcard() && owner.isWithin(pattern.base());
  }
}
