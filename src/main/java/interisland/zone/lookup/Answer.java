package interisland.zone.lookup;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a lookup.
 *
 * @param records the answer, aliases first; for a miss, the aliases that led to it
 * @param authority the SOA of a negative answer, or the NS set of a referral
 * @param zones each zone that the answer was read from, in the order of the chain
 * @param chain the name asked for, then each name that an alias led to
 * @param end the zone that the last name was read from, if it was
 * @param uncut the zone above, if an apex was asked for its DS set and that zone showed no cut
 */
public record Answer(
    Status status,
    List<Rr> records,
    List<Rr> authority,
    List<Source> zones,
    List<Name> chain,
    @Nullable Zone end,
    @Nullable Zone uncut) {
  /** How a chain ended. */
  public enum Status {
    /** With records, or with an alias that is not followed further. */
    OK,
    NODATA,
    NXDOMAIN,
    /** At a delegation to other servers. */
    REFERRAL,
    /** At a DNAME whose result would be longer than a name may be. */
    TOO_LONG,
    /** At a name from a recursive resolver, which was not asked for this type or gave no reply. */
    UNKNOWN_TYPE,
    /** At a name that an override decides, which a restored island may have forgotten to end. */
    AWAITS_RESUME,
    /** At a name that must be fetched from its origin. */
    MISS,
    /** At once: the name is in no island's zones. */
    REFUSED
  }

  /** A zone that was read. */
  public record Source(Zone zone, int serial, boolean stale, long ageMs) {}

  /** The name at which the chain ended: for a miss, the one that is not held. */
  public Name last() {
    return chain.getLast();
  }

  /** Whether the name that was asked for is held, but an alias leads to one that is not. */
  public boolean missesTarget() {
    return status == Status.MISS && chain.size() > 1;
  }

  /**
   * Whether the answer rests on the absence of a name, or of a cut, from a zone that an island
   * other than this one could confirm.
   */
  public boolean isAbsentAbroad(String island) {
    Zone lacking = status == Status.NXDOMAIN ? end : status == Status.NODATA ? uncut : null;
    String origin = lacking == null ? island : lacking.info().origin();
    return !origin.equals(island) && !origin.equals(LocalZones.ORIGIN);
  }

  public boolean stale() {
    return zones.stream().anyMatch(Source::stale);
  }
}
