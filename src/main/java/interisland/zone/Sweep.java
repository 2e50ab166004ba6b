package interisland.zone;

import java.util.Comparator;
import java.util.List;

/**
 * Closes the gaps that a burst of changes leaves between a large table's blocks, which would come
 * to a sixth of it. For each shard that fills up, a few more are repacked in the order of their
 * addresses, so that they slide together. They then have their room again, so little of that work
 * is wasted. The table's thread owns this. See journal/gaps-between-shards.md.
 */
final class Sweep {
  /** That of a table of over 100 MB. */
  private static final int LEAST_DEPTH = 10;

  /** Gaps are left alone below this size, or below this share of all the tables. */
  private static final long LEAST_GAP_BYTES = 24 << 20;

  private static final int GAP_DIVISOR = 32;
  private static final int SWEPT_FOR_EACH_FULL = 3;

  /** Finding the next shards takes a look at all, so it is done for this many at once. */
  private static final int BATCH = 24;

  private long from;
  private int earned;

  /** A shard has filled up. Returns the others that are to be repacked now. */
  List<Shard> after(Shard full, ShardMap layout) {
    if (layout.depth() < LEAST_DEPTH
        || OffHeap.gapBytes() < Math.max(LEAST_GAP_BYTES, OffHeap.allocatedBytes() / GAP_DIVISOR)
        || (earned += SWEPT_FOR_EACH_FULL) < BATCH) {
      return List.of();
    }
    earned = 0;
    List<Shard> batch =
        layout.shards().stream()
            .filter(shard -> shard.address >= from && !shard.equals(full))
            .sorted(Comparator.comparingLong(shard -> shard.address))
            .limit(BATCH)
            .toList();
    from = batch.size() < BATCH ? 0 : batch.getLast().address + 1;
    return batch;
  }
}
