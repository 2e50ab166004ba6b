package interisland.zone;

import interisland.dns.Name;
import java.util.Collection;
import java.util.List;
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
  default @Nullable Zone enclosing(Name name) {
    return enclosing(name.wire(), 0, name.length());
  }

  /** The zone that encloses a lower-case wire name, found without allocating. */
  @Nullable Zone enclosing(byte[] name, int from, int to);

  /** The claim with the longest suffix at or above the name. */
  default @Nullable Claim claim(Name name) {
    return claim(name.wire(), 0, name.length());
  }

  @Nullable Claim claim(byte[] name, int from, int to);

  /** In an order that depends only on which claims there are. */
  List<Claim> claims();

  /** The caveats at this very name, found without allocating. */
  List<Caveat> caveatsAt(byte[] name, int from, int to);

  /** Whether a zone or a suffix begins strictly below a lower-case wire name. */
  boolean hasCutBelow(byte[] name, int length);

  /** Whether another island may have a zone for the name that we have not heard of. */
  default boolean isUnlisted(byte[] name, int from, int to) {
    Claim claim = claim(name, from, to);
    return claim != null
        && (claim.awaited() || (!claim.listed() && confirmedAt(claim.island()) != ALWAYS));
  }

  /** In an order that depends only on which zones there are. */
  Collection<Zone> all();

  /** The time of the origin's last heartbeat that was caught up with, {@link #ALWAYS}, or 0. */
  long confirmedAt(String origin);

  /** The zone's age at a mission time. */
  default long ageMs(Zone zone, long now) {
    long time = zone.info().confirmedAt();
    if (time == ZoneInfo.WITH_ORIGIN) {
      time = confirmedAt(zone.info().origin());
    } else if (time == ZoneInfo.WITH_REPLIES) {
      time = confirmedAt(ZoneInfo.replySource(zone.info().origin()));
    }
    // A confirmation in the future was timed by a wrong clock, and vouches for nothing.
    return time == ALWAYS ? 0 : Math.abs(now - time);
  }

  default boolean isStale(Zone zone, long now) {
    return zone.info().isStaleAt(ageMs(zone, now));
  }
}
