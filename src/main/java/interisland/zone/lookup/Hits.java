package interisland.zone.lookup;

import interisland.zone.Zone;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** Counts this node's lookups by how their names were held. Any thread may use it. */
public final class Hits {
  /** For a chain of aliases, the last of these that applies to any of its names. */
  public enum Held {
    OWN,
    WHOLE,
    FETCHED,
    MISSED
  }

  /** For lookups that no client made. */
  static final Hits UNREAD = new Hits("");

  private final String island;
  private final Map<Held, LongAdder> counts = new EnumMap<>(Held.class);

  public Hits(String island) {
    this.island = island;
    for (Held held : Held.values()) {
      counts.put(held, new LongAdder());
    }
  }

  /** How an answer that was read from these zones was held. */
  public Held of(List<Zone> zones) {
    Held held = Held.OWN;
    for (int i = 0; i < zones.size(); i++) {
      Zone zone = zones.get(i);
      String origin = zone.info().origin();
      if (origin.equals(LocalZones.ORIGIN)) {
        continue;
      }
      if (!zone.whole()) {
        return Held.FETCHED;
      }
      held = origin.equals(island) ? held : Held.WHOLE;
    }
    return held;
  }

  public void add(Held held, int lookups) {
    Objects.requireNonNull(counts.get(held)).add(lookups);
  }

  /** The counts since the node started, by the names of their kinds. */
  public Map<String, Long> counts() {
    Map<String, Long> named = new LinkedHashMap<>();
    counts.forEach((held, count) -> named.put(held.name().toLowerCase(Locale.ROOT), count.sum()));
    return named;
  }
}
