package interisland.origin.serial;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Serials;
import org.jspecify.annotations.Nullable;

/**
 * The serials of a zone's present history that the island may have shown with other records. A
 * secondary that has one of them needs the whole zone.
 */
public record ReusedSerials(int from, int to) {
  private static final int KNOWN = 2;
  private static final int POSSIBLE = 4;

  /** Whether a serial stood for other records. */
  public enum Reuse {
    NONE,
    /** The island has lost its record of how far the zone got, and its leap may have been short. */
    UNLIKELY,
    /** It has lost that record, and the zone has not leapt. */
    POSSIBLE,
    KNOWN
  }

  /** On the state loop. */
  public static Reuse of(Store store, Name apex, int serial) {
    if (has(store, apex, serial)) {
      return Reuse.KNOWN;
    }
    return covers(read(store, POSSIBLE, apex), serial) ? Reuse.POSSIBLE : Reuse.NONE;
  }

  public static boolean has(Store store, Name apex, int serial) {
    return covers(read(store, KNOWN, apex), serial);
  }

  private static boolean covers(@Nullable ReusedSerials reused, int serial) {
    return reused != null
        && Integer.compareUnsigned(serial - reused.from, reused.to - reused.from) <= 0;
  }

  /** An operator has an own zone go on from this serial with no leap. It is noted from format 4. */
  public static void suspect(StateContext replica, Name apex, int first) {
    ReusedSerials range = new ReusedSerials(first, first + Serials.MAX_LEAP);
    replica.store().put(key(POSSIBLE, apex), Cbor.encode(range));
  }

  /** A history begins at this serial, and another was last shown at that one. */
  public static void note(Store store, Name apex, int first, int shown) {
    ReusedSerials earlier = read(store, KNOWN, apex);
    int last =
        earlier != null && Serials.isNewer(earlier.to, shown) && has(store, apex, shown)
            ? earlier.to
            : shown;
    if (Serials.isAtLeast(last, first)) {
      store.put(key(KNOWN, apex), Cbor.encode(new ReusedSerials(first, last)));
    }
  }

  private static @Nullable ReusedSerials read(Store store, int table, Name apex) {
    byte[] row = store.get(key(table, apex));
    return row == null ? null : Cbor.decode(row, ReusedSerials.class);
  }

  private static byte[] key(int table, Name apex) {
    return Keyspace.SHOWN.key(table).raw(apex.wire()).toBytes();
  }
}
