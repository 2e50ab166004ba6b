package interisland.replication.feed.state;

import org.jspecify.annotations.Nullable;

/**
 * The zone list that is being taken. A short list takes one command, and a long list takes many.
 */
public final class IncomingList {

  private final FeedRow row;

  public IncomingList(FeedRow row) {
    this.row = row;
  }

  /** Whether a long list is partly taken. Meanwhile the feed neither applies nor sends anything. */
  public boolean isUnderWay() {
    return row.intake != null;
  }

  /** How far the long list has been taken, if there is one. */
  public @Nullable Intake intake() {
    return row.intake;
  }

  public void beginLong(Intake intake) {
    row.intake = intake;
  }

  public void endLong() {
    row.intake = null;
  }

  /** Whether a long list has passed its check, and is of another epoch than this one. */
  public boolean leavesEpoch(long epoch) {
    return row.intake != null && row.intake.beat != null && row.intake.beat.epoch() != epoch;
  }

  /**
   * Notes what the list's timeline shows, until the list is {@link #taken}.
   *
   * @param forgottenFrom the first zone number that the origin has forgotten giving out, if any
   * @param startInDoubt see {@link #doubtsStart}
   */
  public void judged(@Nullable Long forgottenFrom, boolean startInDoubt) {
    row.forgottenFrom = forgottenFrom;
    row.startInDoubt = startInDoubt;
  }

  public void taken() {
    judged(null, false);
  }

  /** Whether the origin has gone back to before it gave out this zone number. */
  public boolean hasForgotten(long id) {
    return row.forgottenFrom != null && id >= row.forgottenFrom;
  }

  /** Whether the list leaves open that the origin lacks changes which have no stamp. */
  public boolean doubtsStart() {
    return row.startInDoubt;
  }
}
