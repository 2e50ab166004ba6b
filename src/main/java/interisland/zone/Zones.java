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

  /** The name under which {@link #confirmedAt} keeps the {@link #unmeasuredOutage}. */
  String OUTAGE_SOURCE = " outage";

  @Nullable Zone get(Name apex);

  /**
   * The partial replica that had this apex, while some of its names await their successors. It is
   * none of {@link #all}, and only ages and loses names. See {@code lookup.StandIns}.
   */
  default @Nullable Zone former(Name apex) {
    return former(apex.wire(), 0, apex.length());
  }

  @Nullable Zone former(byte[] name, int from, int to);

  Collection<Zone> formers();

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

  /** The size of {@link #all}, which takes no time. */
  int count();

  /** The time of the origin's last heartbeat that was caught up with, {@link #ALWAYS}, or 0. */
  long confirmedAt(String origin);

  /** The time from which the zone's age runs, or {@link #ALWAYS}. */
  default long confirmedAt(Zone zone) {
    long time = zone.info().confirmedAt();
    if (time == ZoneInfo.WITH_ORIGIN) {
      return confirmedAt(zone.info().origin());
    }
    return time == ZoneInfo.WITH_REPLIES
        ? confirmedAt(ZoneInfo.replySource(zone.info().origin()))
        : time;
  }

  /** The zone's age at a mission time. */
  default long ageMs(Zone zone, long now) {
    long time = confirmedAt(zone);
    return time == ALWAYS ? 0 : ageMs(zone, time, now);
  }

  /** The age of a zone's data that was confirmed at a time. An unknown age is twice the bound. */
  default long ageMs(Zone zone, long confirmedAt, long now) {
    // A confirmation in the future was timed by a wrong clock, and vouches for nothing.
    long ageMs = Math.abs(now - confirmedAt);
    return unmeasuredOutage() == 0 || confirmedAt > unmeasuredOutage()
        ? ageMs
        : Math.max(ageMs, now - zone.info().pastBoundAt(now));
  }

  /** The time after which the island may have been off for longer than its clocks show, or 0. */
  long unmeasuredOutage();

  /** What the entries of all partial replicas take. It is the same on every node. */
  long partialBytes();

  default boolean isStale(Zone zone, long now) {
    return zone.info().isStaleAt(ageMs(zone, now));
  }
}
