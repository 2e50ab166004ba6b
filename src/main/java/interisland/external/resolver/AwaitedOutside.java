package interisland.external.resolver;

import interisland.dns.Name;
import interisland.zone.Zone;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A page, which may be empty, of the names that this island's resolvers are still to bring.
 *
 * @param failing for each name, whether it has failed so far
 * @param next where the next page starts, or null after the last
 */
public record AwaitedOutside(Map<Name, Boolean> failing, @Nullable Place next) {
  private static final int ROWS_AT_ONCE = 2000;

  /** A way out, and a place among its rows, or null for the first. */
  public record Place(Name apex, byte @Nullable [] key) {}

  /** Reads those at or below a name, on the state loop. */
  public static AwaitedOutside read(Outside outside, Name under, @Nullable Place from) {
    Map<Name, Boolean> found = new LinkedHashMap<>();
    boolean hasRead = false;
    for (OutsideZone zone : outside.zones()) {
      Zone held = zone.zone();
      if (zone.size() == held.size() || (from != null && zone.apex.compareTo(from.apex) < 0)) {
        continue;
      }
      if (hasRead) {
        return new AwaitedOutside(found, new Place(zone.apex, null));
      }
      hasRead = true;
      byte[] key = from != null && from.apex.equals(zone.apex) ? from.key : null;
      byte[] next =
          zone.entries.read(
              key == null ? zone.entries.start() : key,
              ROWS_AT_ONCE,
              (name, entry) -> {
                if (name.isWithin(under) && !entry.abandoned() && held.verdict(name) == null) {
                  found.put(name, !entry.isSound());
                }
              });
      if (next != null) {
        return new AwaitedOutside(found, new Place(zone.apex, next));
      }
    }
    return new AwaitedOutside(found, null);
  }
}
