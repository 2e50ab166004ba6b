package interisland.replication.feed.state;

import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.SessionStream;

/**
 * Counts the stream messages on each lane of the session with the upstream. Each lane numbers them
 * from 0. A message that has been received and not yet applied is <em>parked</em> in the store.
 */
public final class Lanes {

  private final FeedRow row;

  public Lanes(FeedRow row) {
    this.row = row;
  }

  /**
   * Counts a stream message, and returns its number.
   *
   * @param more whether the message is a part of a long one, and more parts follow
   */
  public long receive(SessionStream lane, boolean more) {
    long number = row.messagesReceived[lane.index]++;
    if (!more) {
      row.messagesComplete[lane.index] = number + 1;
    }
    return number;
  }

  /** How many messages have been applied, which is also the number of the next to apply. */
  public long applied(SessionStream lane) {
    return row.messagesApplied[lane.index];
  }

  /** Counts the lane's next message as applied, and returns its number. */
  public long advance(SessionStream lane) {
    return row.messagesApplied[lane.index]++;
  }

  public boolean hasUnapplied(SessionStream lane) {
    return applied(lane) < row.messagesReceived[lane.index];
  }

  /** Whether every part of the lane's next message has come. */
  public boolean isNextComplete(SessionStream lane) {
    return applied(lane) < row.messagesComplete[lane.index];
  }

  public long parkedBytes() {
    return row.parkedBytes;
  }

  public void park(int bytes) {
    row.parkedBytes += bytes;
  }

  public void unpark(int bytes) {
    row.parkedBytes -= bytes;
  }

  /**
   * Adds a quick message to the {@link Trail}, unless it does not follow the messages before it.
   */
  public boolean extendTrail(FeedEnvelope envelope) {
    Integer told = envelope.trail();
    if (told != null && told != row.trail) {
      return false;
    }
    if (!envelope.pulse() && (told != null || row.trail != Trail.NOT_BEGUN)) {
      row.trail = Trail.extend(row.trail, Trail.checksum(envelope.body()));
    }
    return true;
  }

  /** Starts every count afresh, for the next session. */
  public void reset() {
    row.parkedBytes = 0;
    row.trail = Trail.NOT_BEGUN;
    row.messagesReceived = new long[2];
    row.messagesComplete = new long[2];
    row.messagesApplied = new long[2];
  }
}
