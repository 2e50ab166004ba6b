package interisland.node.convert;

import interisland.base.store.Keyspace;
import interisland.base.store.Store;

/** Drops a relay's custody, which no switched party could read. Its keys and directory stay. */
final class RelayStep implements Step {
  @Override
  public void rewriteRelay(Store old, Store next) {
    next.deletePrefix(new byte[] {(byte) Keyspace.POST.code()});
  }
}
