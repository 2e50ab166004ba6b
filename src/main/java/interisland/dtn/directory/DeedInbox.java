package interisland.dtn.directory;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.federation.Deed;
import interisland.federation.trust.Keyring;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The papers that have come with deeds to this party, until its zones are brought in step with
 * them. They are opened as their statement is taken, since a later one may retire the giver's key.
 */
final class DeedInbox {
  static final int MAX_SEALED_BYTES = Directory.MAX_PAPERS_BYTES + Keyring.SEAL_OVERHEAD_BYTES;

  private static final byte[] PREFIX = Keyspace.DIRECTORY.key(9).toBytes();

  private record Row(Deed deed, byte[] papers) {}

  private final Store store;
  private final Map<Deed, byte[]> waiting = new LinkedHashMap<>();

  DeedInbox(Store store) {
    this.store = store;
    store.scanPrefix(
        PREFIX,
        (_, value) -> {
          Row row = Cbor.decode(value, Row.class);
          waiting.put(row.deed, row.papers);
          return true;
        });
  }

  static byte[] seal(Keyring keyring, Deed deed, byte[] papers) {
    return papers.length == 0 ? papers : keyring.seal(deed.holder(), context(deed), papers);
  }

  /** Papers that are not believed, or are sealed to a key which this party has lost, are empty. */
  void put(Keyring keyring, Statement.Conveyed conveyed, boolean believed) {
    Deed deed = conveyed.deed();
    byte[] papers =
        keyring
            .open(deed.giver(), context(deed), conveyed.papers())
            .filter(_ -> believed)
            .orElse(new byte[0]);
    if (papers.length > 0 || (conveyed.papers().length > 0 && !waiting.containsKey(deed))) {
      store.put(key(deed), Cbor.encode(new Row(deed, papers)));
      waiting.put(deed, papers);
    }
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  Map<Deed, byte[]> take() {
    Map<Deed, byte[]> taken = Map.copyOf(waiting);
    waiting.keySet().forEach(deed -> store.delete(key(deed)));
    waiting.clear();
    return taken;
  }

  private static byte[] key(Deed deed) {
    return new ByteWriter()
        .raw(PREFIX)
        .sized(deed.suffix().wire())
        .u64(deed.generation())
        .toBytes();
  }

  private static byte[] context(Deed deed) {
    return new ByteWriter()
        .text("deed 1")
        .sized(deed.suffix().wire())
        .u64(deed.generation())
        .toBytes();
  }
}
