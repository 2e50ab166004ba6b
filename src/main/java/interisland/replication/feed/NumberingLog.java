package interisland.replication.feed;

import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.Numberings;
import interisland.replication.feed.wire.Numberings.Batch;
import org.jspecify.annotations.Nullable;

/**
 * Every heartbeat in which this island gave out zone numbers, from format 4. Its lists name only
 * the last few, and those that a subscriber has shown to be the second use of a number.
 */
record NumberingLog(Store store) {
  void add(Feed own, Batch numbered) {
    Batch batch = own.numberings().chain(numbered);
    store.put(key(batch.firstId()), Cbor.encode(batch));
    own.state.numberings = own.numberings().with(batch);
  }

  /**
   * Two histories are equal up to some batch, and the next begins with the same number in both. So
   * the first that differs is found by its number, unless it is older than all that are held.
   */
  void contest(Feed own, Numberings held) {
    if (held.isFull() && !held.batches().getFirst().equals(find(held.batches().getFirst()))) {
      own.state.numberings = own.numberings().withContested(held.batches().getFirst().denial());
    }
    for (Batch batch : held.batches()) {
      Batch ours = find(batch);
      if (ours != null && !ours.equals(batch)) {
        own.state.numberings = own.numberings().withContested(ours);
        return;
      }
    }
  }

  /** Our batch that begins with the same number. */
  private @Nullable Batch find(Batch theirs) {
    byte[] row = store.get(key(theirs.firstId()));
    return row == null ? null : Cbor.decode(row, Batch.class);
  }

  private static byte[] key(long firstId) {
    return FeedTable.NUMBERINGS.key().u64(firstId).toBytes();
  }
}
