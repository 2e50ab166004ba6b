package interisland.zone;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;

/**
 * Gives back the memory that a burst of changes has cost one table. Shards that were replaced in
 * the burst have extra room, and lie scattered over pages that they keep resident. Once the table
 * is calm, each is copied into a tight block beside the last. The table's thread owns this.
 */
final class Tidier {
  /** A table is worth tidying once this much of it was replaced, and a quarter of it at least. */
  private static final long MIN_CHURN_BYTES = 8 << 20;

  /** A table is calm once this many turns have passed in which this little was replaced. */
  private static final int CALM_TURNS = 15;

  private static final long CALM_BYTES = 1 << 20;

  /**
   * A turn moves little, since each 16 MiB of old blocks may call for a collection, which pauses
   * lookups.
   */
  private static final long BYTES_A_TURN = 1 << 20;

  private final TableWriter writer;
  private final Deque<Shard> unmoved = new ArrayDeque<>();
  private long calmFromChurn;
  private int calmTurns;

  Tidier(TableWriter writer) {
    this.writer = writer;
  }

  static boolean mayBeDue(TableWriter writer) {
    return writer.churn() >= MIN_CHURN_BYTES;
  }

  boolean isDone() {
    return !mayBeDue(writer);
  }

  /** Takes a turn, and says whether the table has moved. */
  boolean turn() {
    if (writer.churn() - calmFromChurn > CALM_BYTES) {
      calmFromChurn = writer.churn();
      calmTurns = 0;
      unmoved.clear();
    }
    if (++calmTurns % CALM_TURNS == 0 && unmoved.isEmpty()) {
      var shards = writer.latest().layout().shards();
      if (writer.churn() >= shards.stream().mapToLong(Shard::capacity).sum() / 4) {
        // In address order, the pages that they leave fall empty one after another.
        shards.stream()
            .sorted(Comparator.comparingLong(shard -> shard.address))
            .forEach(unmoved::add);
      }
    }
    if (unmoved.isEmpty()) {
      return false;
    }
    for (long bytes = 0; bytes < BYTES_A_TURN && !unmoved.isEmpty(); ) {
      bytes += unmoved.getFirst().capacity();
      writer.move(unmoved.remove());
    }
    if (unmoved.isEmpty()) {
      OffHeap.collectSoon();
      writer.forgetChurn();
    }
    return true;
  }
}
