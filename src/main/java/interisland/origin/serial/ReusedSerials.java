package interisland.origin.serial;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dns.Serials;
import org.jspecify.annotations.Nullable;

/**
 * The serials of a zone's present history that the island may have shown with other records. A
 * secondary that has one of them needs the whole zone.
 */
public record ReusedSerials(int from, int to) {
  /** On the state loop. */
  public static boolean has(Store store, Name apex, int serial) {
    ReusedSerials reused = read(store, apex);
    return reused != null
        && Integer.compareUnsigned(serial - reused.from, reused.to - reused.from) <= 0;
  }

  /** A history begins at this serial, and another was last shown at that one. */
  public static void note(Store store, Name apex, int first, int shown) {
    ReusedSerials earlier = read(store, apex);
    int last =
        earlier != null && Serials.isNewer(earlier.to, shown) && has(store, apex, shown)
            ? earlier.to
            : shown;
    if (Serials.isAtLeast(last, first)) {
      store.put(key(apex), Cbor.encode(new ReusedSerials(first, last)));
    }
  }

  private static @Nullable ReusedSerials read(Store store, Name apex) {
    byte[] row = store.get(key(apex));
    return row == null ? null : Cbor.decode(row, ReusedSerials.class);
  }

  private static byte[] key(Name apex) {
    return Keyspace.SHOWN.key(2).raw(apex.wire()).toBytes();
  }
}
