package interisland.replication.feed.state;

import interisland.dns.Name;
import java.util.Collections;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The full copies that would leave, or have left, a gap which no order explains. */
public final class Gaps {
  /** The last serial that was applied of a zone, its copy's serial, and when that came. */
  public record Gap(Name apex, int from, int to, long at) {
    @Override
    public String toString() {
      return "%s from serial %s to %s"
          .formatted(apex, Integer.toUnsignedString(from), Integer.toUnsignedString(to));
    }
  }

  private final FeedRow row;

  public Gaps(FeedRow row) {
    this.row = row;
  }

  /** By their zones' numbers. It is a live view, only for reading. */
  public SortedMap<Long, Gap> refused() {
    return Collections.unmodifiableSortedMap(row.refusedCopies);
  }

  public boolean isRefused(long id) {
    return row.refusedCopies.containsKey(id);
  }

  public void refuse(long id, Gap gap) {
    row.refusedCopies.put(id, gap);
  }

  /** Returns whether the zone's copy had been refused. */
  public boolean endRefusal(long id) {
    return row.refusedCopies.remove(id) != null;
  }

  /** Whether the last copy from a hub was of release 0.7, which tells of no dismissal. */
  public boolean hasOldHub() {
    return row.oldHub;
  }

  public void noteHub(boolean old) {
    row.oldHub = old;
  }

  /** The last copy that was taken in spite of its gap. */
  public @Nullable Gap lastTaken() {
    return row.lastSkip;
  }

  public void noteTaken(Gap gap) {
    row.lastSkip = gap;
  }
}
