package interisland.replication.feed.state;

/** Numbers a feed's seals, folders, notices and generations. */
public final class Counter {

  private final FeedRow row;

  public Counter(FeedRow row) {
    this.row = row;
  }

  public long next() {
    return ++row.counter;
  }
}
