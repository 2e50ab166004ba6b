package interisland.origin.serial;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.federation.Deed;
import java.time.Instant;

/**
 * How far a new zone leaps under a suffix that was taken from a removed island. That island handed
 * over no ceiling, and may have given more serials than any file or replica here shows.
 *
 * <p>Two origins in turn must not begin one file at one serial. So the leap grows with each such
 * deed that the island has seen, and with the deed's date, since it may have missed some. The state
 * loop owns it.
 */
public record UnseenSerials(Store store) {
  /** How many updates a removed island is taken to have made, at most, since the last known one. */
  private static final long MARGIN = 1_000_000;

  /** The leap grows by one for each second from this time to the deed's. */
  private static final long SINCE_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

  private static final int LEAPS = 2;
  private static final int TAKINGS = 3;

  /** Notes a deed that is new to the island, whoever holds it. */
  public void seen(Deed deed) {
    if (isTaking(deed)) {
      put(TAKINGS, deed.suffix(), Math.max(0, get(TAKINGS, deed.suffix())) + 1);
    }
  }

  /** The leap that a deed calls for: none, unless it takes its suffix from a removed island. */
  public long leapOf(Deed deed) {
    long seconds = Math.max(0, deed.generation() - SINCE_MS) / 1000;
    return isTaking(deed)
        ? Math.min(Math.max(1, takings(deed.suffix())) * MARGIN + seconds, Leaps.REBUILT)
        : 0;
  }

  /** Sets the leap of the zones that begin under a suffix from now on. */
  public void set(Name suffix, long leap) {
    long sound = Math.clamp(leap, 0, Leaps.REBUILT);
    if (sound != at(suffix)) {
      put(LEAPS, suffix, sound);
    }
  }

  public long at(Name apex) {
    long leap = get(LEAPS, apex);
    return leap >= 0 ? leap : apex.isRoot() ? 0 : at(apex.parent());
  }

  private static boolean isTaking(Deed deed) {
    return deed.generation() > 0 && deed.giver().equals(Deed.NOBODY);
  }

  private long takings(Name name) {
    return Math.max(0, get(TAKINGS, name)) + (name.isRoot() ? 0 : takings(name.parent()));
  }

  /** Gives -1 if there is no row. */
  private long get(int table, Name suffix) {
    byte[] row = store.get(key(table, suffix));
    return row == null ? -1 : new ByteReader(row).varint();
  }

  private void put(int table, Name suffix, long value) {
    store.put(key(table, suffix), new ByteWriter().varint(value).toBytes());
  }

  private static byte[] key(int table, Name suffix) {
    return Keyspace.SERIALS.key(table).raw(suffix.wire()).toBytes();
  }
}
