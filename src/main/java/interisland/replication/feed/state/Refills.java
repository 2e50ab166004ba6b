package interisland.replication.feed.state;

import java.util.Collection;

/**
 * The zones, by number, of which an operator has ordered a fresh full copy. An adoption orders one
 * for each forked zone.
 */
public final class Refills {

  private final FeedRow row;

  public Refills(FeedRow row) {
    this.row = row;
  }

  public boolean isEmpty() {
    return row.refills.isEmpty();
  }

  public boolean isOrdered(long id) {
    return row.refills.contains(id);
  }

  /** Returns whether the order is new for any of the zones. */
  public boolean order(Collection<Long> ids) {
    return row.refills.addAll(ids);
  }

  /** The copy has come, or the zone is no longer followed. */
  public void end(long id) {
    row.refills.remove(id);
  }
}
