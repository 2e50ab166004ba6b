package interisland.zone;

import interisland.dns.Name;
import interisland.dns.Rr;

/**
 * A note of a verdict, which says until when a trusted resolver's validation of a type holds. A
 * mark for {@link Verdict#EVERY_TYPE} stands for each type that has none of its own.
 *
 * <p>It is a {@link Verdict#CONFIRMED_AT} record for {@link Verdict#AUTHENTIC} or {@link
 * Verdict#VALIDATED}. In place of the time stand six bytes for the end, and two for the type.
 */
public final class ValidationMark {
  /** In place of an end: the reply had no AD. */
  public static final long NEVER = -1;

  /**
   * In place of an end: the reply had AD, and no signature was seen. It holds until the answer is
   * stale. The marks of version 0.7 read so.
   */
  public static final long WHILE_FRESH = 0;

  private ValidationMark() {}

  public static Rr of(Name name, int type, long end) {
    return Verdict.confirmedAt(name, Verdict.VALIDATED, end << Short.SIZE | type);
  }

  /** The mark for every type, of a verdict of which no type is {@link #NEVER} validated. */
  public static Rr ofWhole(Name name, long end) {
    return Verdict.confirmedAt(name, Verdict.AUTHENTIC, end << Short.SIZE);
  }

  public static boolean is(Rr record) {
    return record.type() == Verdict.CONFIRMED_AT && is(record.data(), 0);
  }

  /** Whether the data of a {@link Verdict#CONFIRMED_AT} record is a mark's. */
  public static boolean is(byte[] data, int from) {
    int kind = Verdict.confirmedType(data, from);
    return kind == Verdict.AUTHENTIC || kind == Verdict.VALIDATED;
  }

  public static int type(byte[] data, int from) {
    return (int) Verdict.confirmedTime(data, from) & 0xffff;
  }

  /** When the first of the signatures expires, or {@link #NEVER} or {@link #WHILE_FRESH}. */
  public static long end(byte[] data, int from) {
    return Verdict.confirmedTime(data, from) >> Short.SIZE;
  }

  /**
   * Whether a validation with this end still holds for what was read from a zone.
   *
   * @param ownAgeMs the age that it has apart from the zone's, or 0
   */
  public static boolean holds(long end, long now, Zones zones, Zone zone, long ownAgeMs) {
    if (end != WHILE_FRESH && end <= now) {
      return false;
    }
    long ageMs = Math.max(ownAgeMs, zones.ageMs(zone, now));
    // After such an outage the clock may be behind by any time.
    boolean untimed = zones.unmeasuredOutage() != 0 && now - ageMs <= zones.unmeasuredOutage();
    return !untimed && (end != WHILE_FRESH || !zone.info().isStaleAt(ageMs));
  }
}
