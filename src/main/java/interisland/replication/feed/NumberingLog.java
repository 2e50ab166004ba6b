package interisland.replication.feed;

import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import interisland.replication.feed.Numberings.Batch;

/**
 * Every heartbeat in which this island gave out zone numbers, from format 4. Its lists name only
 * the last few, and those that a subscriber has shown to be the second use of a number.
 */
record NumberingLog(Store store) {
  void add(Feed own, Batch batch) {
    store.put(key(batch.firstId()), Cbor.encode(batch));
    own.state.numberings = own.numberings().with(batch);
  }

  /**
   * Two histories are equal up to some batch, and the next begins with the same number in both. So
   * the first that differs is found by its number.
   */
  void contest(Feed own, Numberings held) {
    for (Batch batch : held.batches()) {
      byte[] row = store.get(key(batch.firstId()));
      Batch ours = row == null ? batch : Cbor.decode(row, Batch.class);
      if (!ours.equals(batch)) {
        own.state.numberings = own.numberings().withContested(ours);
        return;
      }
    }
  }

  private static byte[] key(long firstId) {
    return FeedTable.NUMBERINGS.key().u64(firstId).toBytes();
  }
}
