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

  private final Store store;

  /** For each apex that has ever had a local zone, whether it has one now. */
  private final Map<Name, Boolean> apexes = new HashMap<>();

  LocalApexes(Store store) {
    this.store = store;
  }

  public boolean has(Name apex) {
    return apexes.getOrDefault(apex, false);
  }

  /** The same, read from the store. */
  public static boolean has(Store store, Name apex) {
    return Arrays.equals(store.get(key(apex)), Cbor.encode(true));
  }

  public Stream<Name> all() {
    return apexes.keySet().stream().filter(this::has).sorted();
  }

  public boolean everHad(Name apex) {
    return apexes.containsKey(apex);
  }

  /** Call it just before the zone is installed, so that it is never listed. Only in a command. */
  public void add(Name apex) {
    set(apex, true);
  }

  void remove(Name apex) {
    set(apex, false);
  }

  private void set(Name apex, boolean present) {
    apexes.put(apex, present);
    store.put(key(apex), Cbor.encode(present));
  }

  void reload() {
    apexes.clear();
    Page.walk(
        store,
        TABLE,
        row ->
            apexes.put(
                Name.fromWire(row.key(), TABLE.length), Cbor.decode(row.value(), Boolean.class)));
  }

  private static byte[] key(Name apex) {
    return new ByteWriter().raw(TABLE).raw(apex.wire()).toBytes();
  }
}
