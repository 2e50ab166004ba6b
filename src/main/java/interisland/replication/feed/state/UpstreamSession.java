package interisland.replication.feed.state;

import org.jspecify.annotations.Nullable;

/**
 * This island's session with the island from which it takes the feed. A session is open from {@link
 * #begin} to {@link #end}, and <em>live</em> once a heartbeat has come in it.
 */
public final class UpstreamSession {

  private final FeedRow row;

  public UpstreamSession(FeedRow row) {
    this.row = row;
  }

  /** The upstream of the present or last session. Null before the first session. */
  public @Nullable String upstream() {
    return row.upstream;
  }

  /** Whether the island is the {@link #upstream}, even if the session has ended. */
  public boolean isWith(String island) {
    return island.equals(row.upstream);
  }

  public long number() {
    return row.session;
  }

  public boolean isOpen() {
    return row.open;
  }

  public boolean isLive() {
    return row.open && row.beating;
  }

  public long openedAt() {
    return row.openedAt;
  }

  /** When the session's last message came, or else when the session was opened. */
  public long heardAt() {
    return row.heardAt;
  }

  public void begin(String upstream, long now) {
    row.upstream = upstream;
    row.session++;
    row.open = true;
    row.beating = false;
    row.widened = false;
    row.openedAt = now;
    row.heardAt = now;
  }

  /** Only marks the session as ended. The feed must also drop what it has parked and staged. */
  public void end() {
    row.open = false;
  }

  /** Makes the next session's number higher than this one. */
  public void skipPast(long number) {
    row.session = Math.max(row.session, number);
  }

  public void heard(long now) {
    row.heardAt = now;
  }

  public void heartbeatTaken() {
    row.beating = true;
    clearRejection();
  }

  /** Whether more zones are wanted than the upstream has been told of. */
  public boolean isWideningDue() {
    return row.widened;
  }

  public void widen() {
    row.widened = true;
  }

  public void wideningSent() {
    row.widened = false;
  }

  /** Whether to go round the plan's upstream, which could not serve us, to the origin itself. */
  public boolean isOnDetour() {
    return row.direct;
  }

  public void beginDetour() {
    row.direct = true;
  }

  public void endDetour() {
    row.direct = false;
  }

  /** When a hub was last found to be late with an acknowledgement, or 0. */
  public long doubtedAt() {
    return row.hubDoubtedAt;
  }

  public void doubt(long now) {
    row.hubDoubtedAt = now;
  }

  /** Why the last session was given up, until a message applies again. */
  public @Nullable String rejection() {
    return row.rejection;
  }

  public void noteRejection(String reason) {
    row.rejection = reason;
  }

  public void clearRejection() {
    row.rejection = null;
  }
}
