package interisland.zone;

import interisland.dns.Name;
import java.lang.ref.Reference;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Copies a table's shards to the heap, one {@link RecordBatch} at a time. */
final class RecordBatches implements Iterator<RecordBatch> {
  private final Name apex;
  private final long version;
  private final Object keeper;
  private final Iterator<Shard> shards;
  private final Node outline = Node.outline();

  /** The shard of which the last batch could not take all. */
  private @Nullable Shard begun;

  private int slot;

  /** Where it ends, if it gives one name alone. */
  private int endSlot = Integer.MAX_VALUE;

  /** The bytes of that slot's records that earlier batches took. */
  private int taken;

  /** The shards last as long as their keeper. */
  RecordBatches(Name apex, long version, Object keeper, Iterator<Shard> shards) {
    this.apex = apex;
    this.version = version;
    this.keeper = keeper;
    this.shards = shards;
  }

  /** Gives only the name in one slot of its one shard. */
  RecordBatches only(int place) {
    slot = place;
    endSlot = place + 1;
    return this;
  }

  @Override
  public boolean hasNext() {
    return begun != null || shards.hasNext();
  }

  @Override
  public RecordBatch next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    Shard shard = begun == null ? shards.next() : begun;
    RecordBatch batch = new RecordBatch(apex, shard.capacity());
    try {
      begun = fill(batch, shard) ? null : shard;
    } finally {
      Reference.reachabilityFence(keeper);
    }
    return batch;
  }

  /** False if the batch filled up before the shard's end. */
  private boolean fill(RecordBatch batch, Shard shard) {
    for (; slot < Math.min(endSlot, shard.slots()); slot++) {
      long entry = shard.outline(slot, version, outline);
      if (entry != 0) {
        int reached = batch.add(outline, entry, outline.recordsFrom() + taken);
        if (reached < outline.entryBytes) {
          taken = reached - outline.recordsFrom();
          return false;
        }
        taken = 0;
      }
    }
    slot = 0;
    return true;
  }
}
