package interisland.replication.feed.state;

import interisland.replication.feed.wire.SignedHeartbeat;

/** The origin's last heartbeat that was taken here, and what is known of its age. */
public final class LastHeartbeat {

  private final FeedRow row;

  public LastHeartbeat(FeedRow row) {
    this.row = row;
  }

  public SignedHeartbeat signed() {
    return row.beat;
  }

  /** The time that the origin states in the heartbeat, by its own clock. */
  public long time() {
    return row.beat.time();
  }

  /** The version of the zone list here, which counts the heartbeats taken. */
  public long version() {
    return row.version;
  }

  /** The version that the heartbeat now being checked or made will have. */
  public long nextVersion() {
    return row.version + 1;
  }

  public void take(SignedHeartbeat beat) {
    row.beat = beat;
    row.version++;
  }

  /** Renumbers our own last heartbeat, so that the next one follows this number. */
  public void skipTo(long number) {
    SignedHeartbeat beat = row.beat;
    row.beat =
        new SignedHeartbeat(beat.epoch(), number, beat.time(), beat.root(), beat.signature());
  }

  /** The heartbeat was made no earlier than this, whatever other islands' wall clocks say. */
  public Moment madeAfter() {
    return row.beatAt;
  }

  public void noteMadeAfter(Moment moment) {
    row.beatAt = moment;
  }

  /** The heartbeat that is now being taken was made no earlier than this mission time. */
  public long incomingDate() {
    return row.datedAt;
  }

  public void dateIncoming(long time) {
    row.datedAt = time;
  }

  /** How far the origin's clock was ahead at the heartbeat, at least. */
  public long clockAheadMs() {
    return row.aheadMs;
  }

  /** Notes the time that a heartbeat states, and the time that this island believes instead. */
  public void compareClocks(long stated, long believed) {
    row.aheadMs = Math.max(0, stated - believed);
  }
}
