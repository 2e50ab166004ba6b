package interisland.origin.serial;

import interisland.dns.Serials;
import java.util.OptionalInt;

/**
 * How a zone that is about to begin gets its first serial. It does not depend on the time.
 *
 * @param last the serial that the zone must pass, if there is one
 * @param leap how far it must then move on, because no ceiling tells what a lost life gave it
 */
public record Numbering(OptionalInt last, int leap) {
  public int firstSerial(int proposed) {
    int shown = last.orElse(proposed - 1);
    // A small serial that is newer only far round the circle comes from an old file.
    boolean old = Integer.compareUnsigned(proposed, shown) < 0 && proposed - shown > Line.ROOM;
    int first = (Serials.isNewer(proposed, shown) && !old ? proposed : shown + 1) + leap;
    if (last.isEmpty() || Serials.isNewer(first, shown)) {
      return first;
    }
    // The proposal and the leap together would go half way round the circle.
    return shown + Math.max(proposed - shown, leap + 1);
  }
}
