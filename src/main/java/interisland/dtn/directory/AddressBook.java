package interisland.dtn.directory;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where the sites that were added at this island take bundles. It is replicated, so that every
 * gateway knows, and goes to no other party. The state loop changes it, and any thread may read it.
 */
public final class AddressBook {
  private static final byte[] TABLE = Keyspace.DIRECTORY.key(13).toBytes();

  private record Row(String party, List<String> addresses) {}

  private final Store store;
  private volatile Map<String, List<String>> all = Map.of();

  AddressBook(Store store) {
    this.store = store;
  }

  /**
   * Each site's addresses, as an IP address and a port. The map is the same object until something
   * changes.
   */
  public Map<String, List<String>> all() {
    return all;
  }

  void put(String party, List<String> addresses) {
    store.put(key(party), Cbor.encode(new Row(party, addresses)));
    Map<String, List<String>> next = new HashMap<>(all);
    next.put(party, addresses);
    all = Collections.unmodifiableMap(next);
  }

  void remove(String party) {
    store.delete(key(party));
    reload();
  }

  void reload() {
    Map<String, List<String>> next = new HashMap<>();
    Page.walk(
        store,
        TABLE,
        stored -> {
          Row row = Cbor.decode(stored.value(), Row.class);
          next.put(row.party, row.addresses);
        });
    all = Collections.unmodifiableMap(next);
  }

  private static byte[] key(String party) {
    return new ByteWriter().raw(TABLE).text(party).toBytes();
  }
}
