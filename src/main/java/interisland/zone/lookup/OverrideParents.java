package interisland.zone.lookup;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The names above overrides. They exist, since a denial would speak for all below them too (RFC
 * 8020). They are worked out once for each version of the overrides. One thread uses an instance.
 */
final class OverrideParents {
  private static final Map<Zone, Set<Name>> BY_VERSION = new WeakHashMap<>();

  /** Stands for the version last seen, and does not keep its table in memory. */
  private @Nullable Rr soa;

  private Set<Name> parents = Set.of();

  @SuppressWarnings("ReferenceEquality") // A zone's version has one SOA object.
  boolean include(Zone overrides, ChainStep link) {
    if (soa != overrides.soa()) {
      soa = overrides.soa();
      synchronized (BY_VERSION) {
        parents = BY_VERSION.computeIfAbsent(overrides, OverrideParents::of);
      }
    }
    return !parents.isEmpty() && parents.contains(link.toName());
  }

  private static Set<Name> of(Zone overrides) {
    Set<Name> parents = new HashSet<>();
    for (Name key : overrides.names()) {
      Name above = Overrides.name(key).parent();
      while (!above.isRoot() && parents.add(above)) {
        above = above.parent();
      }
    }
    return parents;
  }
}
