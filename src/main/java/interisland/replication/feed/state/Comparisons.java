package interisland.replication.feed.state;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The partial replicas that are to be filled by a hub's copy, by their zones' numbers. Each has had
 * its head sent to the hub and the origin, to be compared with their histories.
 */
public final class Comparisons {
  /** How far a comparison has come. */
  public enum Stage {
    ASKED,
    /** The copy came before any answer, and is declined until one does. */
    PUT_OFF,
    SETTLED
  }

  /** The sequence that was asked about. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Comparison(long sequence, Stage stage) {}

  private final FeedRow row;

  public Comparisons(FeedRow row) {
    this.row = row;
  }

  /** A later question does not undo an answer, or the copy of a busy zone might never be taken. */
  public void asked(long id, long sequence) {
    row.comparisons.merge(
        id,
        new Comparison(sequence, Stage.ASKED),
        (old, next) -> old.stage() == Stage.ASKED ? next : old);
  }

  /**
   * Puts a copy off, and returns true, unless the replica has been compared. A reply that has moved
   * it on from the sequence that was asked about has done that too.
   */
  public boolean putOff(long id, long sequence) {
    Comparison open = row.comparisons.get(id);
    boolean waits = open != null && open.stage() != Stage.SETTLED && open.sequence() == sequence;
    if (waits) {
      row.comparisons.put(id, new Comparison(sequence, Stage.PUT_OFF));
    }
    return waits;
  }

  public boolean isPutOff(long id) {
    Comparison open = row.comparisons.get(id);
    return open != null && open.stage() == Stage.PUT_OFF;
  }

  public List<Long> putOff() {
    return row.comparisons.keySet().stream().filter(this::isPutOff).toList();
  }

  /** Returns whether the zone's copy had been put off. */
  public boolean settle(long id) {
    boolean waited = isPutOff(id);
    row.comparisons.computeIfPresent(id, (_, old) -> new Comparison(old.sequence(), Stage.SETTLED));
    return waited;
  }

  /** Returns whether the copy of any of these zones had been put off. */
  public boolean forgetIf(LongPredicate chosen) {
    boolean waited = putOff().stream().anyMatch(chosen::test);
    row.comparisons.keySet().removeIf(chosen::test);
    return waited;
  }
}
