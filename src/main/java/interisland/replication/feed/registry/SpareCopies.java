package interisland.replication.feed.registry;

import interisland.replication.feed.model.Copies;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Context;
import interisland.zone.Zone;

/**
 * How long an island keeps a zone's sealed copy. Only the origin can seal one, so a hub keeps a
 * <em>spare</em> copy of each whole replica, for an island behind it that subscribes while the
 * origin is out of reach. It runs only while a command is applied.
 */
public record SpareCopies(Context context, Feed feed) {
  /** A copy has aged once the history that it holds back is this many times its size. */
  private static final int HISTORY_FACTOR = 20;

  private static final long LEAST_HISTORY_BYTES = 1 << 20;

  /** Begins or ends the keeping of spare copies. */
  public void keep(boolean keep) {
    feed.reports.setKeepsSpareCopies(keep);
    context.spendOnZones(feed.holdings.rows().size());
    for (long id : feed.holdings.keys()) {
      if (!keep && !feed.hasCursorIn(id)) {
        feed.copies.dropKept(id);
      }
      feed.touched.add(id);
    }
  }

  /** A new session has forgotten what was asked for, and an idle zone makes no report. */
  public void askAgain() {
    feed.holdings.keys().stream().filter(this::isDue).forEach(feed.reports::add);
  }

  /** Whether to ask the upstream for a spare copy. A zone that is behind catches up first. */
  public boolean isDue(long id) {
    Zone zone = feed.reports.keepsSpareCopies() ? feed.held(id) : null;
    if (zone == null
        || feed.forks.hasNumber(id)
        || zone.head().sequence() < feed.catalog.require(id).sequence()) {
      return false;
    }
    Copies.Kept kept = feed.copies.kept(id);
    return kept == null ? feed.copies.first(id) == null : hasAged(zone, kept, 1);
  }

  /** Whether a copy that nobody awaits should go. A spare one waits a while for the next. */
  boolean isSpent(Zone zone, Copies.Kept kept) {
    return hasAged(zone, kept, feed.reports.keepsSpareCopies() ? 2 : 1);
  }

  private boolean hasAged(Zone zone, Copies.Kept kept, int times) {
    long from = kept.head().sequence();
    long worth = Math.max(LEAST_HISTORY_BYTES, kept.parts().bytes() * HISTORY_FACTOR);
    return from < zone.head().sequence()
        && context.ledger().historyBytes(zone.apex(), from) > times * worth;
  }
}
