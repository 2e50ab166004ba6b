package interisland.replication.feed.subscribe;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.registry.LastApplied;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.state.Gaps;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.ListedAt;
import interisland.replication.feed.wire.Listing;
import interisland.zone.journal.Ledger;
import java.util.Arrays;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets a full copy take the place of transactions only if an order has made that gap.
 *
 * <p>An order at this island waives the zone's {@linkplain LastApplied mark}. One at an origin is a
 * {@linkplain Breaks break}, which must be later than the mark. Without either, a hub is gone
 * round, and the origin's copy is refused. Where an order may have gone unheard, as with an island
 * at 0.7, the copy is taken and an alarm says so. It runs only while a command is applied.
 */
record SkipGuard(Context context, Registry registry) {
  /** If the copy may not be installed, the session must be abandoned. */
  boolean admits(
      Feed feed, Listing listing, Ledger.Copy copy, @Nullable SortedMap<Long, ListedAt> breaks) {
    Name apex = listing.apex();
    LastApplied marks = new LastApplied(context, registry);
    LastApplied.Mark mark = marks.of(apex);
    ListedAt present = marks.present(feed, apex);
    boolean fromHub = !feed.session.isWith(feed.origin);
    if (fromHub) {
      feed.gaps.noteHub(breaks == null);
    }
    if (mark == null || !leavesGap(mark, copy) || isOrdered(feed, listing, mark, present)) {
      return true;
    }
    if (fromHub) {
      return false;
    }
    ListedAt last = breaks == null ? ListedAt.UNKNOWN : breaks.getOrDefault(listing.id(), present);
    boolean placed = !mark.listed().equals(ListedAt.UNKNOWN);
    if (placed && last.isAfter(mark.listed())) {
      return true;
    }
    var gap = new Gaps.Gap(apex, mark.serial(), serial(copy), context.replica().time());
    if (!placed
        || last.equals(ListedAt.UNKNOWN)
        || feed.gaps.hasOldHub()
        || marks.mayHaveMissedDismissal(apex, mark)
        || !marks.holders(apex).allMatch(registry.topology()::isIsland)) {
      feed.gaps.noteTaken(gap);
      return true;
    }
    feed.gaps.refuse(listing.id(), gap);
    return false;
  }

  private static boolean leavesGap(LastApplied.Mark mark, Ledger.Copy copy) {
    return Serials.isNewer(serial(copy), mark.serial())
        && !Arrays.equals(copy.withSerial(mark.serial()).digest(), mark.digest());
  }

  /** Only an order has an origin list a zone anew while it holds the suffix. */
  private static boolean isOrdered(
      Feed feed, Listing listing, LastApplied.Mark mark, ListedAt present) {
    return mark.isWaived()
        || feed.refills.isOrdered(listing.id())
        || (mark.origin().equals(feed.origin)
            && mark.listed().since() == present.since()
            && !mark.listed().equals(present));
  }

  private static int serial(Ledger.Copy copy) {
    return Serials.of(requireNonNull(copy.built().soa()));
  }
}
