package interisland.zone;

import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.base.heap.Share;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory that slow readers keep. A version of a zone keeps every block that later
 * changes have replaced, which soon comes to a whole copy. The oldest reading always goes on. Past
 * {@link Share#OLD_VERSIONS}, those of the rest that keep most are ended. Any thread may call.
 */
public final class OldVersions {
  public static final OldVersions PROCESS =
      new OldVersions(HeapBudget.PROCESS.bytesFor(Share.OLD_VERSIONS));

  private final long limit;

  /** Oldest first. */
  private final Set<Reading<?>> readings = new LinkedHashSet<>();

  OldVersions(long limit) {
    this.limit = limit;
  }

  /**
   * Reads pieces of a zone at a client's pace. The caller must keep neither the zone nor the
   * iterator.
   */
  public synchronized <T> Reading<T> read(Zone zone, Iterator<T> pieces) {
    Reading<T> reading = new Reading<>(new Kept<>(((TableZone) zone).table(), pieces));
    readings.add(reading);
    return reading;
  }

  private record Kept<T>(NameTable table, Iterator<T> pieces) {}

  /** One reader's hold on a version. One thread at a time takes its pieces. */
  public final class Reading<T> implements AutoCloseable {
    private volatile @Nullable Kept<T> kept;

    private Reading(Kept<T> kept) {
      this.kept = kept;
    }

    /** Empty at the end. Refuses if the version has been let go. */
    public Optional<T> next() {
      Kept<T> now = kept;
      if (now == null) {
        throw new Refusal(
            Refusal.Reason.TOO_MANY,
            "the zone has changed much while it was being read, and slow readers hold all the memory that they may; ask again");
      }
      return now.pieces.hasNext() ? Optional.of(now.pieces.next()) : Optional.empty();
    }

    private List<Shard> replaced() {
      Kept<T> now = kept;
      return now == null
          ? List.of()
          : now.table.layout().shards().stream().filter(Shard::isRetired).toList();
    }

    @Override
    public void close() {
      synchronized (OldVersions.this) {
        kept = null;
        readings.remove(this);
      }
    }
  }

  /** Ends the readings that are past the limit. Their blocks go with the next collection. */
  synchronized void review() {
    record Holder(Reading<?> reading, List<Shard> replaced) {}
    List<Holder> holders = new ArrayList<>();
    readings.forEach(reading -> holders.add(new Holder(reading, reading.replaced())));
    if (holders.isEmpty()) {
      return;
    }
    Set<Shard> counted = new HashSet<>(holders.removeFirst().replaced);
    holders.sort(Comparator.comparingLong(holder -> bytesBeside(counted, holder.replaced)));
    long total = 0;
    for (Holder holder : holders) {
      long bytes = bytesBeside(counted, holder.replaced);
      if (total + bytes > limit) {
        holder.reading.close();
      } else {
        total += bytes;
        counted.addAll(holder.replaced);
      }
    }
  }

  private static long bytesBeside(Set<Shard> counted, List<Shard> shards) {
    return shards.stream().filter(each -> !counted.contains(each)).mapToLong(Shard::capacity).sum();
  }
}
