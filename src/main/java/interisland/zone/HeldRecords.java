package interisland.zone;

import java.util.List;
import java.util.function.Consumer;

/**
 * The records of one version of a whole zone, to be read once. It frees each shard that it has
 * read, where a snapshot would keep all that changes replace meanwhile. One thread at a time uses
 * it.
 */
public final class HeldRecords implements AutoCloseable {
  private final HeldShards table;

  public HeldRecords(Zone zone) {
    table = new HeldShards(((TableZone) zone).table());
  }

  /** As {@link Zone#recordsInAnyOrder}. */
  public void forEach(Consumer<RecordBatch> reader) {
    for (Shard shard : table.shards) {
      table.requireHeld(shard);
      new RecordBatches(table.apex, table.version, this, List.of(shard).iterator())
          .forEachRemaining(reader);
      table.release(shard);
    }
  }

  @Override
  public void close() {
    table.close();
  }
}
