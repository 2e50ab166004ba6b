package interisland.node.convert;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.replication.partial.wire.Turn;
import tools.jackson.databind.node.ObjectNode;

/** Ranks the resolvers' names that format 1 stored, as the first to give way. */
final class RanksStep implements Step {
  private static final byte[] NAMES = Keyspace.OUTSIDE.key(3).toBytes();

  @Override
  public void rewrite(Format4 old, Conversion next) {
    Page.walk(
        old.store(),
        NAMES,
        row -> {
          ObjectNode entry = Format4.tree(row.value());
          if (!entry.hasNonNull("rank")) {
            entry.putObject("rank").put("weight", Turn.HEAVIEST).put("position", 0);
            next.store().put(row.key(), Cbor.encode(entry));
          }
        });
  }
}
