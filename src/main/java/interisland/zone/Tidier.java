package interisland.zone;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;

/**
 * Gives back the memory that a burst of changes has cost one table. Shards that were replaced in
 * the burst have extra room, and lie scattered over pages that they keep resident. Once the table
 * is calm, each is copied into a tight block beside the last. Before that, it copies the shards
 * that a start has mapped, since a page that is read from the disk again would be slow and
 * unchecked. The table's thread owns this.
 */
final class Tidier {
  /** A table is worth tidying once this much of it was replaced, and a quarter of it at least. */
  private static final long MIN_CHURN_BYTES = 8 << 20;

  /** It is calm once this many turns have passed in which this little was replaced. */
  private static final int CALM_TURNS = 15;

  private static final long CALM_BYTES = 1 << 20;

  /** Holds the thread for about 3 ms. */
  private static final long MAPPED_BYTES_A_TURN = 6 << 20;

  /** Less, since each 16 MiB of old blocks may call for a collection, which pauses lookups. */
  private static final long BYTES_A_TURN = 1 << 20;

  /** A node that has just started has other work to do first. */
  private static final int MAPPED_TURNS = 30;

  private final TableWriter writer;
  private final Deque<Shard> unmoved = new ArrayDeque<>();
  private final Deque<Shard> mapped = new ArrayDeque<>();
  private int turns;
  private long calmFromChurn;
  private int calmTurns;

  Tidier(TableWriter writer) {
    this.writer = writer;
    writer.latest().layout().shards().stream().filter(Shard::isMapped).forEach(mapped::add);
  }

  static boolean mayBeDue(TableWriter writer) {
    return writer.churn() >= MIN_CHURN_BYTES;
  }

  boolean isDone() {
    return mapped.isEmpty() && !mayBeDue(writer);
  }

  /** Takes a turn, and says whether the table has moved. */
  boolean turn() {
    if (!mapped.isEmpty()) {
      if (++turns > MAPPED_TURNS) {
        move(mapped, MAPPED_BYTES_A_TURN);
      }
      return turns > MAPPED_TURNS;
    }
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
    move(unmoved, BYTES_A_TURN);
    if (unmoved.isEmpty()) {
      writer.forgetChurn();
    }
    return true;
  }

  private void move(Deque<Shard> shards, long limit) {
    for (long bytes = 0; bytes < limit && !shards.isEmpty(); ) {
      bytes += shards.getFirst().capacity();
      writer.move(shards.remove());
    }
    if (shards.isEmpty()) {
      OffHeap.collectSoon();
    }
  }
}
