package interisland.node.convert;

import interisland.base.store.Keyspace;

/** Moves the blocks and pieces of history to tables whose values the store files. */
final class HistoryStep implements Step {
  private static final int BLOCKS = 2;
  private static final int PIECES = 3;

  @Override
  public void rewrite(Format4 old, Conversion next) {
    move(old, next, BLOCKS, Keyspace.FILED);
    move(old, next, PIECES, Keyspace.FILED + 1);
  }

  private static void move(Format4 old, Conversion next, int from, int to) {
    byte[] table = Keyspace.LEDGER.key(from).toBytes();
    old.store()
        .scanPrefix(
            table,
            (key, value) -> {
              int rest = key.length - table.length;
              next.store()
                  .put(Keyspace.LEDGER.key(to).raw(key, table.length, rest).toBytes(), value);
              return true;
            });
    next.store().deletePrefix(table);
  }
}
