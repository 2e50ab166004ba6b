package interisland.node.convert;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;

/**
 * Format 1 stamped answered tickets and held names by the clock, which may have been wrong. They
 * count as of the upgrade to format 2, when elapsed time began, so that none expires early.
 */
final class EarlyStampsStep implements Step {
  static final byte[] UPGRADED_AT = Keyspace.CLOCK.key(2).toBytes();
  static final byte[] ANSWERED_TICKETS = Keyspace.TICKET.key(8).toBytes();
  static final byte[] HELD_NAMES = Keyspace.PARTIAL.key(4).toBytes();

  @Override
  public void rewrite(Format4 old, Conversion next) {
    byte[] upgraded = old.store().get(UPGRADED_AT);
    if (upgraded != null) {
      long least = Cbor.decode(upgraded, Long.class);
      raise(next.store(), ANSWERED_TICKETS, least);
      raise(next.store(), HELD_NAMES, least);
      next.store().delete(UPGRADED_AT);
    }
  }

  /** Each row begins with its stamp, except that a queue keeps its ends under the bare prefix. */
  private static void raise(Store store, byte[] table, long least) {
    Page.walk(
        store,
        table,
        row -> {
          ByteReader in = new ByteReader(row.value());
          if (row.key().length > table.length && in.varint() < least) {
            store.put(
                row.key(), new ByteWriter().varint(least).raw(in.raw(in.remaining())).toBytes());
          }
        });
  }
}
