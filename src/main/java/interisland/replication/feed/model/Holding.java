package interisland.replication.feed.model;

import java.util.ArrayList;
import java.util.List;

/**
 * A listed zone that is held whole, on the history that its listing names.
 *
 * @param floor lookups miss until the zone is at this sequence, as that much may have been shown
 * @param awaited heartbeats that the zone has yet to catch up with, oldest first
 * @param marksFrom no mark is kept below this sequence
 */
public record Holding(long floor, List<Moment> awaited, long marksFrom) {
  private static final int MAX_AWAITED = 16;

  /** At this time, this sequence was the origin's newest. */
  public record Moment(long sequence, long time) {}

  /**
   * This holding with one more awaited heartbeat. Past the limit the newest moment gives way, so
   * the zone only looks older than it is.
   */
  public Holding awaiting(Moment moment) {
    List<Moment> moments =
        new ArrayList<>(awaited.subList(0, Math.min(awaited.size(), MAX_AWAITED - 1)));
    moments.add(moment);
    return new Holding(floor, moments, marksFrom);
  }
}
