package interisland.origin.suffixes;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The apexes of the zones that an island serves to its own hosts alone. Such a zone is an own zone
 * under any name. No deed governs it, and no other island learns of it. The state loop owns this.
 */
public final class LocalApexes {
  private static final byte[] TABLE = Keyspace.SUFFIXES.key(2).toBytes();

  /** What has become of the last local zone at an apex. */
  enum Standing {
    PRESENT,
    REMOVED,
    /** The zone was removed, and the operator has since let the resolver tell its names. */
    PUBLISHED
  }

  private final Store store;

  /** Each apex that has ever had a local zone. */
  private final Map<Name, Standing> apexes = new HashMap<>();

  LocalApexes(Store store) {
    this.store = store;
  }

  public boolean has(Name apex) {
    return apexes.get(apex) == Standing.PRESENT;
  }

  /** Whether the apex has a local zone, read from the store. */
  public static boolean has(Store store, Name apex) {
    return Arrays.equals(store.get(key(apex)), Cbor.encode(Standing.PRESENT));
  }

  public Stream<Name> all() {
    return apexes.keySet().stream().filter(this::has).sorted();
  }

  public boolean everHad(Name apex) {
    return apexes.containsKey(apex);
  }

  /**
   * Whether the apex's local zone has been removed, and a resolver may still know that zone's
   * names.
   */
  public boolean awaitsPublish(Name apex) {
    return apexes.get(apex) == Standing.REMOVED;
  }

  /** For an apex that {@link #awaitsPublish}. Only in a command. */
  public void publish(Name apex) {
    set(apex, Standing.PUBLISHED);
  }

  /** Call it just before the zone is installed, so that it is never listed. Only in a command. */
  public void add(Name apex) {
    set(apex, Standing.PRESENT);
  }

  void remove(Name apex) {
    set(apex, Standing.REMOVED);
  }

  private void set(Name apex, Standing standing) {
    apexes.put(apex, standing);
    store.put(key(apex), Cbor.encode(standing));
  }

  void reload() {
    apexes.clear();
    Page.walk(
        store,
        TABLE,
        row ->
            apexes.put(
                Name.fromWire(row.key(), TABLE.length), Cbor.decode(row.value(), Standing.class)));
  }

  private static byte[] key(Name apex) {
    return new ByteWriter().raw(TABLE).raw(apex.wire()).toBytes();
  }
}
