package interisland.replication.partial.serve;

import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.Related;

/**
 * How many {@link Related} names each of one island's requests may still bring. The name that was
 * asked for is their <em>root</em>, and all of them draw on its count, however late their verdicts
 * come or change. Most roots bring nothing, so a row is written only when another name first
 * depends on it. The state loop owns it.
 *
 * @param full what the island allows each request
 */
record Allowances(Store store, String island, int full) {
  /** What is left for the names that are related to this one. */
  int left(Name root, Name name) {
    byte[] row = store.probe(key(root));
    return Math.min(full, row != null ? Byte.toUnsignedInt(row[0]) : name.equals(root) ? full : 0);
  }

  void set(Name root, int left) {
    store.put(key(root), new byte[] {(byte) left});
  }

  /** The root has been asked for anew, or its subscription has ended. */
  void forget(Name root) {
    if (store.probe(key(root)) != null) {
      store.delete(key(root));
    }
  }

  private byte[] key(Name root) {
    return PartialTable.ALLOWANCES.key(island).raw(root.wire()).toBytes();
  }
}
