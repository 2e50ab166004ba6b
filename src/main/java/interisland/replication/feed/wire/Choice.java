package interisland.replication.feed.wire;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A set of zone patterns that is quick to match however many it holds. */
public final class Choice {
  public static final int MAX_PATTERNS = 1000;

  private final List<ZonePattern> patterns;
  private final Map<Name, List<ZonePattern>> byBase = new HashMap<>();

  /** More patterns than the limit become every zone. */
  public Choice(Collection<ZonePattern> chosen) {
    this(chosen, MAX_PATTERNS);
  }

  /** Has no limit, for the patterns that a hub gathers from the islands behind it. */
  public static Choice gathered(Collection<ZonePattern> chosen) {
    return new Choice(chosen, Integer.MAX_VALUE);
  }

  private Choice(Collection<ZonePattern> chosen, int limit) {
    List<ZonePattern> sorted =
        chosen.stream().distinct().sorted(Comparator.comparing(ZonePattern::name)).toList();
    patterns = sorted.size() > limit ? List.of(ZonePattern.ALL) : sorted;
    for (ZonePattern pattern : patterns) {
      byBase.computeIfAbsent(pattern.base(), base -> new ArrayList<>()).add(pattern);
    }
  }

  public List<ZonePattern> patterns() {
    return patterns;
  }

  public boolean matches(Name apex) {
    for (Name base = apex; ; base = base.parent()) {
      if (ZonePattern.anyMatches(byBase.getOrDefault(base, List.of()), apex)) {
        return true;
      }
      if (base.isRoot()) {
        return false;
      }
    }
  }
}
