package interisland.federation;

import interisland.dns.Name;
import java.util.Comparator;

/**
 * Says which island holds the names under a suffix, except those under a longer deed. A suffix that
 * has never moved has generation 0, and is held by the party whose entry lists it.
 *
 * @param generation of two deeds for one suffix, the higher generation stands
 * @param since the generation from which the holder has had these names without a break
 * @param giver the island that held them and signed this, or {@link #NOBODY}
 */
public record Deed(Name suffix, long generation, long since, String holder, String giver) {
  /** The holder of a suffix whose island was removed, and the giver of one that was vacant. */
  public static final String NOBODY = "";

  /**
   * Orders deeds, oldest first. It breaks ties, as two authorities may choose one generation, and
   * after a rollback two islands may sign it.
   */
  static final Comparator<Deed> BY_AGE =
      Comparator.comparingLong(Deed::generation)
          .thenComparing(Deed::holder)
          .thenComparingLong(Deed::since)
          .thenComparing(Deed::giver);

  /** The deed that a party's entry gives it. */
  public static Deed first(Name suffix, String holder) {
    return new Deed(suffix, 0, 0, holder, NOBODY);
  }

  /** Whether the other deed has the same holder, who did not give the names away in between. */
  public boolean continues(Deed other) {
    return since == other.since && holder.equals(other.holder);
  }
}
