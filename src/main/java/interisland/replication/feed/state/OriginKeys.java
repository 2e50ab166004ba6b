package interisland.replication.feed.state;

import java.util.Collections;
import java.util.List;

/** The origin's keys as last seen in the directory. One of them sealed each kept copy. */
public final class OriginKeys {

  private final FeedRow row;

  public OriginKeys(FeedRow row) {
    this.row = row;
  }

  public boolean isAnyRetired(List<String> current) {
    return !current.containsAll(row.keys);
  }

  /** Whether keys were seen before, and none of them is left. */
  public boolean areAllRetired(List<String> current) {
    return !row.keys.isEmpty() && Collections.disjoint(current, row.keys);
  }

  public void see(List<String> current) {
    row.keys = current;
  }
}
