package interisland.node.convert;

import interisland.base.store.Keyspace;

/** Moves the parts of uploads and full copies to tables whose values the store files. */
final class UploadsStep implements Step {
  private static final int PARTS_OF_FILES = 1;
  private static final int PARTS_FROM_PRIMARIES = 13;
  private static final int PARTS_OF_COPIES = 12;

  @Override
  public void rewrite(Format4 old, Conversion next) {
    next.moveTable(old, Keyspace.OWN_ZONES, PARTS_OF_FILES, Keyspace.FILED_BRIEFLY);
    next.moveTable(old, Keyspace.UPSTREAM, PARTS_FROM_PRIMARIES, Keyspace.FILED_BRIEFLY);
    next.moveTable(old, Keyspace.FEED, PARTS_OF_COPIES, Keyspace.FILED);
  }
}
