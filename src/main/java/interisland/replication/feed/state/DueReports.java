package interisland.replication.feed.state;

import java.util.Collection;

/** The zones whose progress the upstream has yet to hear of, and the copies asked of it. */
public final class DueReports {

  private final FeedRow row;

  public DueReports(FeedRow row) {
    this.row = row;
  }

  public boolean isEmpty() {
    return row.unreported.isEmpty();
  }

  public int size() {
    return row.unreported.size();
  }

  public void add(long id) {
    row.unreported.add(id);
  }

  public void addAll(Collection<Long> ids) {
    row.unreported.addAll(ids);
  }

  /** Takes the next zone for the report that is being written. */
  public long takeNext() {
    return row.unreported.removeFirst();
  }

  public long lastSentAt() {
    return row.reportedAt;
  }

  public void sent(long now) {
    row.reportedAt = now;
  }

  /**
   * Notes a request for a sealed copy that a subscriber needs. Returns false if a request is
   * already open.
   */
  public boolean askForCopy(long id) {
    return row.copiesAsked.add(id);
  }

  /** Whether a sealed copy of every whole replica is kept, and asked for if it is lacking. */
  public boolean keepsSpareCopies() {
    return row.keepsSpareCopies;
  }

  public void setKeepsSpareCopies(boolean keeps) {
    row.keepsSpareCopies = keeps;
  }

  public boolean hasAskedForCopy(long id) {
    return row.copiesAsked.contains(id);
  }

  public void copyCame(long id) {
    row.copiesAsked.remove(id);
  }

  public void forget(long id) {
    row.unreported.remove(id);
    row.copiesAsked.remove(id);
  }

  /** A new session's opening gives every position, and no earlier request holds in it. */
  public void sessionBegun() {
    row.copiesAsked.clear();
    row.unreported.clear();
  }
}
