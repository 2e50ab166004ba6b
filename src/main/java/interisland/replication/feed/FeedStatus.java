package interisland.replication.feed;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The feeds as an operator sees them. Times are mission milliseconds.
 *
 * @param patterns this island's own subscriptions
 * @param hidden the patterns of its zones that never leave it
 */
public record FeedStatus(
    List<ZonePattern> patterns,
    List<ZonePattern> hidden,
    List<Origin> origins,
    List<Downstream> subscribers) {
  /** Each list of zones names at most this many. The totals count all. */
  public static final int MAX_ZONES_SHOWN = 200;

  /**
   * An origin that this island follows.
   *
   * @param lastHeartbeat the origin's time in its last heartbeat here, or 0
   * @param transactionsHeld the sum of its whole zones' sequences here, which rises by one for each
   *     serial that is applied
   * @param transactionsBehind how many that heartbeat listed that are not yet applied
   * @param stagedBytes what has come of full copies and long messages that are not yet complete
   * @param offeredEpoch a new epoch that waits for an operator's adoption
   * @param behind the wanted zones that are not current
   * @param departed the islands that have left this hub, and whose zones it still holds
   */
  public record Origin(
      String origin,
      String upstream,
      long epoch,
      long lastHeartbeat,
      int zonesListed,
      int zonesWhole,
      int zonesBehind,
      long transactionsHeld,
      long transactionsBehind,
      long stagedBytes,
      @Nullable Long offeredEpoch,
      List<Lag> behind,
      List<String> departed) {}

  /**
   * A zone that is not current here.
   *
   * @param held its sequence, or null until its full copy has come
   */
  public record Lag(Name zone, @Nullable Long held, long listed, boolean forked) {}

  /**
   * An island that takes an origin's feed from this one.
   *
   * @param behindSince since when it has lacked changes without confirming any; null if it has all
   * @param backlogBytes history kept for it or for islands behind it, before compression
   * @param zones its zones, those with the most backlog first
   */
  public record Downstream(
      String island,
      String origin,
      long lastHeard,
      @Nullable Long behindSince,
      int zoneCount,
      long backlogBytes,
      List<Delivery> zones) {}

  /**
   * One zone's way to one subscriber, in sequences.
   *
   * @param sent null until a full copy has gone, and while the zone is paused
   * @param acknowledged the least over the subscriber and those behind it; null before the first
   */
  public record Delivery(
      Name zone,
      long head,
      @Nullable Long sent,
      @Nullable Long acknowledged,
      long backlogBytes,
      boolean forked) {}

  /**
   * Who has a serial, among this island and those behind it.
   *
   * @param confirmed islands that have it, or a later one, durably
   * @param waiting subscribers that have not said so
   */
  public record Trace(Name zone, long sequence, List<String> confirmed, List<String> waiting) {}
}
