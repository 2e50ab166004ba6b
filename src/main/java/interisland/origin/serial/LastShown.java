package interisland.origin.serial;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Zone;
import interisland.zone.lookup.Overrides;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The last version that an island showed at an apex. It is stored only while the apex shows none.
 *
 * @param digest the hash of its records, or only its start for a partial replica; null if it is not
 *     known
 */
public record LastShown(
    String origin, long epoch, long sequence, int serial, byte @Nullable [] digest) {
  public static @Nullable LastShown read(Store store, Name apex) {
    byte[] row = store.get(key(apex));
    return row == null ? null : Cbor.decode(row, LastShown.class);
  }

  public static List<Name> apexes(Store store) {
    List<Name> apexes = new ArrayList<>();
    Page.walk(
        store,
        Keyspace.SHOWN.key(0).toBytes(),
        row -> apexes.add(Name.fromWire(row.key(), Keyspace.TABLE_BYTES)));
    return apexes;
  }

  /** The last version of each replica that an island shows, or has shown. */
  public static SortedMap<Name, LastShown> ofReplicas(StateContext state) {
    SortedMap<Name, LastShown> all = new TreeMap<>();
    apexes(state.store()).forEach(apex -> all.put(apex, read(state.store(), apex)));
    for (Zone zone : state.zones().snapshot().all()) {
      LastShown shown = of(zone);
      if (shown != null) {
        all.put(zone.apex(), shown);
      }
    }
    all.remove(Overrides.APEX);
    all.values().removeIf(shown -> shown.origin.equals(state.island()));
    return all;
  }

  /** The island has learnt that it showed this serial later, in a time that it has forgotten. */
  public static void raise(Store store, Name apex, int serial) {
    LastShown last = read(store, apex);
    if (last != null && Serials.isNewer(serial, last.serial)) {
      new LastShown(last.origin, last.epoch, last.sequence, serial, null).write(store, apex);
    }
  }

  static void forget(Store store, Name apex) {
    if (store.get(key(apex)) != null) {
      store.delete(key(apex));
    }
  }

  /** Null if the zone shows nothing. */
  static @Nullable LastShown of(@Nullable Zone zone) {
    Rr soa = zone == null || zone.info().withheld() ? null : zone.soa();
    return zone == null || soa == null
        ? null
        : new LastShown(
            zone.info().origin(),
            zone.head().epoch(),
            zone.head().sequence(),
            Serials.of(soa),
            digestOf(zone));
  }

  private static byte @Nullable [] digestOf(Zone zone) {
    return zone.head().digest().length == 0 ? null : zone.head().digest();
  }

  /** Whether the zone is known to have other records than this version. */
  boolean differsFrom(Zone zone) {
    return differsFrom(digestOf(zone));
  }

  boolean differsFrom(byte @Nullable [] other) {
    if (digest == null || other == null) {
      return false;
    }
    int known = Math.min(digest.length, other.length);
    return !Arrays.equals(digest, 0, known, other, 0, known);
  }

  /** Whether both digests are known, so that {@link #differsFrom} is sure either way. */
  boolean isComparableWith(Zone zone) {
    return digest != null && digestOf(zone) != null;
  }

  void write(Store store, Name apex) {
    store.put(key(apex), Cbor.encode(this));
  }

  /** Within one history the sequence tells, and otherwise only the serial can. */
  boolean isAfter(LastShown other) {
    return (origin.equals(other.origin) && epoch == other.epoch)
        ? sequence > other.sequence
        : Serials.isNewer(serial, other.serial);
  }

  /** Whether the zone's origin made it after this version, and so has answered for its serial. */
  boolean leadsTo(Zone zone) {
    return origin.equals(zone.info().origin())
        && epoch == zone.head().epoch()
        && sequence < zone.head().sequence();
  }

  /** Whether the zone's origin made it no later than this version, unless it has forked. */
  boolean follows(Zone zone) {
    return origin.equals(zone.info().origin())
        && epoch == zone.head().epoch()
        && sequence >= zone.head().sequence();
  }

  private static byte[] key(Name apex) {
    return Keyspace.SHOWN.key(0).raw(apex.wire()).toBytes();
  }
}
