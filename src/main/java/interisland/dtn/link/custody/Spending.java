package interisland.dtn.link.custody;

import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What has been sent to one party in contacts that have a cap. Immutable.
 *
 * @param total in bytes, ever
 * @param hours the bytes of each recent hour, by its number since 1970
 */
public record Spending(String party, long total, SortedMap<Long, Long> hours) {
  public static final long HOUR_MS = 3_600_000;

  /** With the present one, they cover any 24 hours that end now. */
  private static final int EARLIER_HOURS = 24;

  public static Spending none(String party) {
    return new Spending(party, 0, new TreeMap<>());
  }

  /** Hours that a clock which was ahead has counted become the present one. */
  public Spending plus(long bytes, long now) {
    long hour = now / HOUR_MS;
    SortedMap<Long, Long> kept = new TreeMap<>();
    hours
        .tailMap(hour - EARLIER_HOURS)
        .forEach((at, its) -> kept.merge(Math.min(at, hour), its, Long::sum));
    kept.merge(hour, bytes, Long::sum);
    return new Spending(party, total + bytes, kept);
  }

  public boolean isAheadOf(long now) {
    return !hours.isEmpty() && hours.lastKey() > now / HOUR_MS;
  }

  public long inLastDay(long now) {
    return hours.tailMap(now / HOUR_MS - EARLIER_HOURS).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }
}
