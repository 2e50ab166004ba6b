package interisland.replication.feed.wire;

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
public record Listing(long id, Shape shape, long sequence, long confirmedAt) {
  /** The sequence of a {@linkplain #markAt mark}. No zone gets this far. */
  private static final long MOVED = 1L << 62;

  /**
   * A mark's staleness bound. A shorter one would go on hurrying heartbeats for a zone that has
   * gone.
   */
  private static final long MARKS_LEAST_BOUND_MS = 3_600_000;

  /**
   * What seldom changes, and is sent only when it does.
   *
   * @param whole false if the origin itself holds it name by name, so that it has no full copy
   */
  public record Shape(Name apex, long epoch, long staleAfterMs, boolean whole) {
    void write(ByteWriter out) {
      out.sized(apex.wire()).varint(epoch).varint(staleAfterMs).u8(whole ? 1 : 0);
    }

    static Shape read(ByteReader in) {
      return new Shape(Name.fromWire(in.sized()), in.varint(), in.varint(), in.u8() == 1);
    }
  }

  public static Listing of(long id, Zone zone, long confirmedAt) {
    return new Listing(
        id,
        new Shape(zone.apex(), zone.head().epoch(), zone.info().staleAfterMs(), zone.whole()),
        zone.head().sequence(),
        confirmedAt);
  }

  /**
   * A mark, which stands for a closed suffix or an awaited zone. Other islands hold it empty, so
   * its names miss.
   */
  public static Listing markAt(long id, Name apex, long epoch, long now) {
    return new Listing(id, new Shape(apex, epoch, MARKS_LEAST_BOUND_MS, false), MOVED, now);
  }

  public boolean hasMoved() {
    return sequence == MOVED && !shape.whole();
  }

  public Name apex() {
    return shape.apex();
  }

  /** When this sequence was the newest by the origin's clock, given its heartbeat's time. */
  public long trueAt(long beatTime) {
    return confirmedAt == ZoneInfo.WITH_ORIGIN ? beatTime : Math.min(confirmedAt, beatTime);
  }
}
