package interisland.node.convert;

import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.zone.ZoneEditor;

/** The state that becomes format 5. It begins as a copy of the old one. */
record Conversion(Store store, ZoneEditor zones) {
  /** Gives the old rows of one table another table's number. */
  void moveTable(Format4 old, Keyspace keyspace, int from, int to) {
    byte[] table = keyspace.key(from).toBytes();
    old.store()
        .scanPrefix(
            table,
            (key, value) -> {
              store.put(
                  keyspace.key(to).raw(key, table.length, key.length - table.length).toBytes(),
                  value);
              return true;
            });
    store.deletePrefix(table);
  }
}
