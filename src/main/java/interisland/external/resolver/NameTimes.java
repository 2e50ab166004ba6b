package interisland.external.resolver;

import interisland.dns.Name;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A mission time for each of some names, and the earliest of them. One thread may use it. */
final class NameTimes {
  /** Times are rounded down to this, so that many names share one count. */
  private static final long STEP_MS = 100;

  private final Map<Name, Long> times = new HashMap<>();
  private final NavigableMap<Long, Integer> counts = new TreeMap<>();

  @Nullable Long get(Name name) {
    return times.get(name);
  }

  void put(Name name, long time) {
    remove(name);
    Long rounded = time - Math.floorMod(time, STEP_MS);
    times.put(name, rounded);
    counts.merge(rounded, 1, Integer::sum);
  }

  void remove(Name name) {
    Long old = times.remove(name);
    if (old != null) {
      counts.computeIfPresent(old, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  /** The names whose time is later than this. */
  List<Name> after(long time) {
    return counts.higherKey(time) == null
        ? List.of()
        : times.entrySet().stream()
            .filter(each -> each.getValue() > time)
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
  }

  /** The earliest, or the limit if that is earlier. */
  long earliest(long limit) {
    return counts.isEmpty() ? limit : Math.min(limit, counts.firstKey());
  }
}
