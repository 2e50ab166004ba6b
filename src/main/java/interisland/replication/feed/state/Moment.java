package interisland.replication.feed.state;

import interisland.cluster.state.StateContext;

/** A past moment by both of an island's times. */
public record Moment(long time, long elapsed) {
  public static Moment of(long time, StateContext replica) {
    return new Moment(time, replica.preciseElapsed() - (replica.time() - time));
  }

  /**
   * Mission time falls short if the clocks were set back since, and elapsed time if the island was
   * down. So the longer of the two counts.
   */
  public long ageMs(StateContext replica) {
    return Math.max(0, Math.max(replica.time() - time, replica.preciseElapsed() - elapsed));
  }
}
