package interisland.replication.feed.state;

import interisland.replication.feed.wire.SignedHeartbeat;
import java.util.Collections;
import java.util.List;

/**
 * The new epoch of an origin that was restored or rebuilt. The epoch is <em>offered</em> when its
 * first list comes, and no list of it is taken until an operator has <em>adopted</em> it.
 */
public final class EpochOffer {
  /** The epoch of an origin's backup, and the epoch that its restore began. */
  public record Restore(long from, long into) {}

  private final FeedRow row;

  public EpochOffer(FeedRow row) {
    this.row = row;
  }

  public boolean exists() {
    return row.offeredEpoch != SignedHeartbeat.NO_EPOCH;
  }

  /** The offered epoch, or {@link SignedHeartbeat#NO_EPOCH}. */
  public long epoch() {
    return row.offeredEpoch;
  }

  /** The epoch that was on offer at the last adoption, or {@link SignedHeartbeat#NO_EPOCH}. */
  public long adoptedEpoch() {
    return row.adoptedEpoch;
  }

  public boolean awaitsAdoption(long heldEpoch) {
    return row.offeredEpoch > Math.max(heldEpoch, row.adoptedEpoch);
  }

  /** The listed zones that the offered epoch does not have. */
  public List<Long> missingZones() {
    return Collections.unmodifiableList(row.unoffered);
  }

  public void offered(long epoch, List<Long> missingZones) {
    row.offeredEpoch = epoch;
    row.unoffered = missingZones;
  }

  /** Adopts what is on offer, and returns whether that changed anything. */
  public boolean adopt() {
    boolean news = row.adoptedEpoch != row.offeredEpoch;
    row.adoptedEpoch = row.offeredEpoch;
    return news;
  }

  /** A list of this epoch has been taken, which ends any offer that is no newer. */
  public void reached(long epoch) {
    if (row.offeredEpoch <= epoch) {
      offered(SignedHeartbeat.NO_EPOCH, List.of());
    }
  }

  /** Whether the feed's carried heads are those of this restore's backup. */
  public boolean carriesHeadsOf(Restore restore) {
    return restore.equals(row.carriedBetween);
  }

  public void carryHeadsOf(Restore restore) {
    row.carriedBetween = restore;
  }
}
