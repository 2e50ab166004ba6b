package interisland.zone;

import interisland.dns.Name;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Every zone that an island knows of, at one moment. It never changes, and any thread may read it.
 */
public interface Zones {
  /** The confirmation time of an island's own zones, which have no age. */
  long ALWAYS = Long.MAX_VALUE;

  @Nullable Zone get(Name apex);

  /**
   * The zone with the longest apex at or above the name, unless a longer claim lies between them.
   */
  @Nullable Zone enclosing(Name name);

  /** The claim with the longest suffix at or above the name. */
  @Nullable Claim claim(Name name);

  /** In an order that depends only on which zones there are. */
  Collection<Zone> all();

  /** The time of the origin's last heartbeat that was caught up with, {@link #ALWAYS}, or 0. */
  long confirmedAt(String origin);

  /** The zone's age at a mission time. */
  default long ageMs(Zone zone, long now) {
    long own = zone.info().confirmedAt();
    return Math.max(
        0, now - (own == ZoneInfo.WITH_ORIGIN ? confirmedAt(zone.info().origin()) : own));
  }

  default boolean isStale(Zone zone, long now) {
    return ageMs(zone, now) > zone.info().staleAfterMs();
  }
}
