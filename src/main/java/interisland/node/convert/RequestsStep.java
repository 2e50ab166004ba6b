package interisland.node.convert;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.node.gateway.Island;
import interisland.replication.partial.ask.Outstanding;
import interisland.replication.partial.wire.PartialTable;
import java.util.List;

/**
 * Ends all requests and replies for single names. A reply that is dropped may have carried a
 * change, so every held or outstanding name is asked for again, and ages until it is confirmed.
 */
final class RequestsStep implements Step {
  private static final int ORIGINS = 0;

  /** Format 4's table that had a row for each origin and outstanding name. */
  static final int OUTSTANDING = 1;

  /** The tables of an origin: its askers, their subscriptions, and their queued requests. */
  private static final List<Integer> SERVING =
      List.of(9, 10, 11, 12, 13, 14, 22, 23, 24, 25, 26, 27, 31);

  /** The tables of an asker's queued requests, and of the replies that have yet to take effect. */
  private static final List<Integer> UNDER_WAY =
      List.of(2, 5, 6, 7, 8, 16, 18, 19, 28, 29, 30, 32, 33, 34, 35);

  @Override
  public void rewrite(Format4 old, Conversion next) {
    for (List<Integer> tables : List.of(SERVING, UNDER_WAY)) {
      tables.forEach(table -> next.store().deletePrefix(Keyspace.PARTIAL.key(table).toBytes()));
    }
    for (Page.Row origin : old.table(Keyspace.PARTIAL, ORIGINS)) {
      byte[] salt = new ByteWriter().varint(old.time()).varint(old.position()).toBytes();
      next.store().put(origin.key(), salt);
      moveToLog(next.store(), PartialTable.read(origin.key()).text());
    }
    next.store().deletePrefix(Keyspace.PARTIAL.key(OUTSTANDING).toBytes());
  }

  private static void moveToLog(Store store, String origin) {
    Outstanding log = new Outstanding(store, origin);
    byte[] prefix = Keyspace.PARTIAL.key(OUTSTANDING).text(origin).toBytes();
    Page.walk(store, prefix, row -> log.add(Name.fromWire(row.key(), prefix.length), row.value()));
    log.flush();
  }

  @Override
  public void amend(Format4 old, Island island) {
    island.partials().askAgain();
  }
}
