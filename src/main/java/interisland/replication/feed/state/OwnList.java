package interisland.replication.feed.state;

import interisland.replication.feed.wire.Stamp;
import java.util.Collections;
import java.util.Set;

/** What an island keeps of its own feed between two heartbeats. */
public final class OwnList {
  record Stamping(Stamp last, boolean interrupted) {
    static final Stamping FIRST = new Stamping(Stamp.START, true);
  }

  private final FeedRow row;

  public OwnList(FeedRow row) {
    this.row = row;
  }

  /** The highest number that a zone has been given. */
  public long lastZoneId() {
    return row.lastZoneId;
  }

  public long newZoneId() {
    return ++row.lastZoneId;
  }

  /** The zones that may differ from their listings. The next heartbeat lists them afresh. */
  public Set<Long> outdated() {
    return Collections.unmodifiableSet(row.unlisted);
  }

  public void outdate(long id) {
    row.unlisted.add(id);
  }

  public void allListed() {
    row.unlisted.clear();
  }

  public void forget(long id) {
    row.unlisted.remove(id);
  }

  /** The stamp of the last change, which may be later than the timeline's. */
  public Stamp lastStamp() {
    return row.stamper.last();
  }

  /** Whether the next change begins a run of the timeline. */
  public boolean isRunInterrupted() {
    return row.stamper.interrupted();
  }

  public void interruptRun() {
    row.stamper = new Stamping(lastStamp(), true);
  }

  public void stamped(Stamp change) {
    row.stamper = new Stamping(change, false);
  }

  /** Starts the stamps afresh, as a new epoch does. */
  public void restartStamps() {
    row.stamper = Stamping.FIRST;
  }

  /** The islands that hold transactions which this island has forgotten in its present epoch. */
  public Set<String> outrunBy() {
    return Collections.unmodifiableSet(row.outrunBy);
  }

  public void noteOutrunBy(String island) {
    row.outrunBy.add(island);
  }

  /** A restore has begun an epoch in which no island is ahead of this one. */
  public void restored() {
    row.outrunBy.clear();
  }
}
