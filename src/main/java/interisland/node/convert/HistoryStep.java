package interisland.node.convert;

import interisland.base.store.Keyspace;

/** Moves the blocks and pieces of history to tables whose values the store files. */
final class HistoryStep implements Step {
  private static final int BLOCKS = 2;
  private static final int PIECES = 3;

  @Override
  public void rewrite(Format4 old, Conversion next) {
    next.moveTable(old, Keyspace.LEDGER, BLOCKS, Keyspace.FILED);
    next.moveTable(old, Keyspace.LEDGER, PIECES, Keyspace.FILED + 1);
  }
}
