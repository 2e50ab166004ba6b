package interisland.federation;

import interisland.dns.Name;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the deed that governs a name: the one with the longest suffix at or above it. */
public final class Deeds {
  private final Map<Name, Deed> bySuffix;
  private final List<Deed> all;

  /** Of two deeds for one suffix, the first counts. */
  public Deeds(Collection<Deed> deeds) {
    bySuffix =
        deeds.stream().collect(Collectors.toMap(Deed::suffix, deed -> deed, (one, _) -> one));
    all = List.copyOf(new TreeMap<>(bySuffix).values());
  }

  /** In the order of their suffixes. */
  public List<Deed> all() {
    return all;
  }

  /** The deed of this very suffix. */
  public @Nullable Deed at(Name suffix) {
    return bySuffix.get(suffix);
  }

  public @Nullable Deed of(Name name) {
    return nearest(name, bySuffix::get);
  }

  /** The deed that would govern this suffix if it had none of its own. */
  public @Nullable Deed above(Name suffix) {
    return suffix.isRoot() ? null : of(suffix.parent());
  }

  public @Nullable String holder(Name name) {
    Deed deed = of(name);
    return deed == null ? null : deed.holder();
  }

  /** What a table has for the longest suffix at or above the name. */
  public static <T> @Nullable T nearest(Name name, Function<Name, @Nullable T> table) {
    for (Name suffix = name; ; suffix = suffix.parent()) {
      T found = table.apply(suffix);
      if (found != null || suffix.isRoot()) {
        return found;
      }
    }
  }
}
