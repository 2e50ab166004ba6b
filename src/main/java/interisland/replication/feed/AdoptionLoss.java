package interisland.replication.feed;

import interisland.dns.Name;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What this island holds of an origin, and would give up by adopting its new epoch or its side of a
 * fork.
 *
 * @param removed how many zones the new epoch does not have
 * @param replaced how many zones have changes that would be lost, or may have
 * @param intact how many zones the new epoch carries on with all that is held here
 * @param zones some of the removed and the replaced: the removed first, and then the whole ones
 * @param listed a hash of the offered epoch and of every zone's loss, by which an order names them
 */
public record AdoptionLoss(
    String origin, int removed, int replaced, int intact, List<Item> zones, String listed) {
  /**
   * One zone as it is held.
   *
   * @param lostTransactions how many of its latest transactions the origin lacks; null if unknown
   * @param keptSerial the serial before those transactions, if they are still in the history here
   */
  public record Item(
      Name zone,
      long serial,
      long names,
      boolean whole,
      boolean removed,
      @Nullable Long lostTransactions,
      @Nullable Long keptSerial) {}
}
