package interisland.replication.feed.state;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The partial replicas that are to be filled by a copy, by their zones' numbers. Each has had its
 * head sent to the upstream and the origin, to be compared with their histories.
 */
public final class Comparisons {
  /** How far a comparison has come. */
  public enum Stage {
    ASKED,
    /** The copy came before the answer that it needs, and is declined until that one does. */
    PUT_OFF,
    SETTLED,
    /** An operator has ordered the copy, or nobody has the history to compare. */
    WAIVED
  }

  /** This upstream's copies descend from the names, as they were at this sequence. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Proof(String upstream, long sequence) {}

  /** The head of a copy that is later than the names: its sequence, and the start of its chain. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Later(String upstream, long sequence, int check) {}

  /**
   * One zone's comparison.
   *
   * @param sequence the one that was asked about
   * @param later the copy that is put off, if it is later than the names
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Comparison(
      long sequence, Stage stage, @Nullable Proof proof, @Nullable Later later) {}

  private final FeedRow row;

  public Comparisons(FeedRow row) {
    this.row = row;
  }

  /** A later question does not undo an answer, or the copy of a busy zone might never be taken. */
  public void asked(long id, long sequence) {
    row.comparisons.merge(
        id,
        new Comparison(sequence, Stage.ASKED, null, null),
        (old, next) -> old.stage() == Stage.ASKED ? next : old);
  }

  /**
   * Puts off a copy that is behind the names, and returns true, unless they have been compared. A
   * reply that has moved them on from the sequence that was asked about has done that too.
   */
  public boolean putOff(long id, long sequence) {
    Comparison open = row.comparisons.get(id);
    if (open == null
        || (open.stage() != Stage.ASKED && open.stage() != Stage.PUT_OFF)
        || open.sequence() != sequence) {
      return false;
    }
    row.comparisons.put(id, new Comparison(sequence, Stage.PUT_OFF, open.proof(), null));
    return true;
  }

  /** Puts off a copy that is later than the names. */
  public void putOff(long id, long sequence, Later copy) {
    row.comparisons.put(id, new Comparison(sequence, Stage.PUT_OFF, null, copy));
  }

  /** Whether a copy that is later than the names needs this proof, and lacks it. */
  public boolean lacks(long id, Proof proof) {
    Comparison open = row.comparisons.get(id);
    return open == null || (open.stage() != Stage.WAIVED && !proof.equals(open.proof()));
  }

  public boolean isPutOff(long id) {
    Comparison open = row.comparisons.get(id);
    return open != null && open.stage() == Stage.PUT_OFF;
  }

  public List<Long> putOff() {
    return row.comparisons.keySet().stream().filter(this::isPutOff).toList();
  }

  /** The zone's copy, if that is put off for being later than the names. */
  public @Nullable Later later(long id) {
    Comparison open = row.comparisons.get(id);
    return open == null ? null : open.later();
  }

  /** Notes an answer, and what it proves. Returns whether the zone's copy had been put off. */
  public boolean settle(long id, @Nullable Proof proof) {
    boolean waited = isPutOff(id);
    row.comparisons.computeIfPresent(
        id,
        (_, old) ->
            old.stage() == Stage.WAIVED
                ? old
                : new Comparison(
                    old.sequence(), Stage.SETTLED, proof == null ? old.proof() : proof, null));
    return waited;
  }

  /** Lets any copy in. Returns whether one had been put off. */
  public boolean waive(long id) {
    boolean waited = isPutOff(id);
    row.comparisons.computeIfPresent(
        id, (_, old) -> new Comparison(old.sequence(), Stage.WAIVED, null, null));
    return waited;
  }

  /** Returns whether the copy of any of these zones had been put off. */
  public boolean forgetIf(LongPredicate chosen) {
    boolean waited = putOff().stream().anyMatch(chosen::test);
    row.comparisons.keySet().removeIf(chosen::test);
    return waited;
  }
}
