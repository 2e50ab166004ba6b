package interisland.node.convert;

import interisland.base.store.Keyspace;
import interisland.base.store.Store;

/**
 * Drops the directory's unfinished batches, whose pieces have no check. They were never
 * acknowledged, so their senders send them again.
 */
final class BatchesStep implements Step {
  private static final int INBOX = 4;
  private static final int PIECES = 5;

  @Override
  public void rewrite(Format4 old, Conversion next) {
    rewriteRelay(old.store(), next.store());
  }

  @Override
  public void rewriteRelay(Store old, Store next) {
    next.deletePrefix(Keyspace.DIRECTORY.key(INBOX).toBytes());
    next.deletePrefix(Keyspace.DIRECTORY.key(PIECES).toBytes());
  }
}
