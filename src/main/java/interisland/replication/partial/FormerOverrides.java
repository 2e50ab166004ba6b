package interisland.replication.partial;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.codec.Sha256;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.base.time.AgreedTime;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.lookup.Overrides;
import java.time.Duration;
import java.util.List;
import org.xbill.DNS.Type;

/**
 * The overriding records that were replaced or removed, for as long as a resolver's cache may have
 * them. The state loop owns it.
 */
public final class FormerOverrides {
  /** A resolver may keep a record past its TTL, and serve it while it looks again. */
  private static final long GRACE_MS = Duration.ofDays(1).toMillis();

  /** Keys are hashes, so looking at a few rows beside each new one keeps expired rows scarce. */
  private static final int ROWS_SWEPT = 8;

  private static final byte[] TABLE = Keyspace.OUTSIDE.key(9).toBytes();

  private FormerOverrides() {}

  /** Call it just before a name's override changes. */
  static void note(StateContext replica, Name name) {
    Store store = replica.store();
    for (Rr record : Overrides.of(replica.zones().snapshot(), name)) {
      byte[] key = key(record);
      long until = replica.elapsed() + 1000L * record.ttl() + GRACE_MS;
      // A resolver may lower the letters that a PTR keeps.
      for (byte[] each : List.of(key, key(record.folded()), key(name))) {
        store.put(each, Cbor.encode(Math.max(until, until(store, each))));
      }
      for (Page.Row row : Page.read(store, key, Store.after(TABLE), ROWS_SWEPT).rows()) {
        if (Cbor.decode(row.value(), Long.class) < replica.elapsed()) {
          store.delete(row.key());
        }
      }
    }
  }

  /** Whether a cache may have this record from an earlier override, at this elapsed time. */
  public static boolean includes(Store store, Rr record, long elapsed) {
    return until(store, key(record)) >= elapsed;
  }

  /** The elapsed time after which a cache that keeps to TTLs has this record no more. */
  public static long expiry(Store store, Rr record) {
    return Math.max(0, until(store, key(record))) - GRACE_MS + AgreedTime.TOLERANCE_MS;
  }

  /**
   * Whether a resolver's cache may have any of a name's former overrides, and so their denials of
   * other types.
   */
  public static boolean includes(Store store, Name name, long elapsed) {
    return until(store, key(name)) >= elapsed;
  }

  private static byte[] key(Name name) {
    return key(new Rr(name, Type.ANY, 0, new byte[0]));
  }

  private static long until(Store store, byte[] key) {
    byte[] row = store.get(key);
    return row == null ? Long.MIN_VALUE : Cbor.decode(row, Long.class);
  }

  private static byte[] key(Rr record) {
    ByteWriter bytes = new ByteWriter();
    new Rr(record.owner(), record.type(), 0, record.data()).write(bytes);
    return new ByteWriter().raw(TABLE).raw(Sha256.of(bytes.toBytes())).toBytes();
  }
}
