package interisland.replication.feed.state;

/**
 * How far an origin's replicas have recovered since this island was restored. The backup may be
 * older than what was shown, so a feed passes two stages:
 *
 * <ol>
 *   <li><em>unconfirmed</em>, until a heartbeat comes that was made after the restore;
 *   <li><em>catching up</em>, while some of its zones are still withheld.
 * </ol>
 */
public final class Recovery {

  private final FeedRow row;

  public Recovery(FeedRow row) {
    this.row = row;
  }

  /** Whether this island was restored, and no operator has had the zones served stale since. */
  public boolean followsRestore() {
    return row.restoredAt != 0;
  }

  /** The time of the restore while {@link #followsRestore}, and otherwise 0. */
  public long restoredAt() {
    return row.restoredAt;
  }

  public boolean isUnconfirmed() {
    return row.unconfirmed;
  }

  public boolean isCatchingUp() {
    return row.recovering;
  }

  public boolean isUnderWay() {
    return row.unconfirmed || row.recovering;
  }

  public void begin(long restoredAt) {
    row.restoredAt = restoredAt;
    row.unconfirmed = true;
  }

  /** Takes a heartbeat's earliest time, and returns whether it ends the unconfirmed stage. */
  public boolean confirm(long madeAfter, long now) {
    // A clock that was ahead at the restore has been set right, and the restore is still past.
    row.restoredAt = Math.min(row.restoredAt, now);
    if (!row.unconfirmed || madeAfter < row.restoredAt) {
      return false;
    }
    row.unconfirmed = false;
    row.recovering = true;
    return true;
  }

  public void caughtUp() {
    row.recovering = false;
  }

  /** Stops waiting for the origin, at an operator's order to serve the zones stale. */
  public void giveUp() {
    row.unconfirmed = false;
    row.recovering = false;
    row.restoredAt = 0;
  }
}
