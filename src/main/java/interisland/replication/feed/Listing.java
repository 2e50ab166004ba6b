package interisland.replication.feed;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;

/**
 * A zone in its origin's list, as of the last heartbeat.
 *
 * @param id the origin's number for this history of the zone, never used again in its epoch
 * @param confirmedAt when the zone's primary last confirmed it, or {@link ZoneInfo#WITH_ORIGIN}
 */
record Listing(long id, Shape shape, long sequence, long confirmedAt) {
  /**
   * What seldom changes, and is sent only when it does.
   *
   * @param whole false if the origin itself holds it name by name, so that it has no full copy
   */
  record Shape(Name apex, long epoch, long staleAfterMs, boolean whole) {
    void write(ByteWriter out) {
      out.sized(apex.wire()).varint(epoch).varint(staleAfterMs).u8(whole ? 1 : 0);
    }

    static Shape read(ByteReader in) {
      return new Shape(Name.fromWire(in.sized()), in.varint(), in.varint(), in.u8() == 1);
    }
  }

  static Listing of(long id, Zone zone) {
    return new Listing(
        id,
        new Shape(zone.apex(), zone.head().epoch(), zone.info().staleAfterMs(), zone.whole()),
        zone.head().sequence(),
        zone.info().confirmedAt());
  }

  Name apex() {
    return shape.apex();
  }

  boolean sameHistory(Listing other) {
    return id == other.id && apex().equals(other.apex()) && shape.epoch() == other.shape.epoch();
  }

  /** When this sequence was the newest, given the time of the heartbeat that listed it. */
  long trueAt(long beatTime) {
    return confirmedAt == ZoneInfo.WITH_ORIGIN ? beatTime : Math.min(confirmedAt, beatTime);
  }
}
