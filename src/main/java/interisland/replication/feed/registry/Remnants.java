package interisland.replication.feed.registry;

import interisland.dns.Name;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.ToldList;
import interisland.replication.feed.state.RemnantList.Heir;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A zone list travels ahead of the transactions. When it drops a zone, the zone above takes over
 * its names, but the replica of that may still be from before it had them. The dropped zone then
 * leaves a <em>remnant</em>: an empty partial replica, in which every name misses, until the zone
 * above has caught up with that list. It runs only while a command is applied.
 */
public record Remnants(Context context, Replicas replicas) {
  private static final int FEW = 64;

  /** Leaves a remnant if one is needed. Call it once a delisted zone's replica has been removed. */
  public void leave(Feed feed, Listing gone, boolean newEpoch) {
    Name apex = gone.apex();
    if (context.zone(apex) != null
        || !replicas.isEntitled(feed, apex)
        || (newEpoch && !hasWholeZoneAbove(feed, apex))) {
      return;
    }
    Heir heir =
        feed.incoming.isUnderWay() ? Heir.UNKNOWN : awaited(context, feed, apex, Heir.UNKNOWN);
    if (heir != null) {
      feed.remnants.add(apex, heir);
      replicas.makePartial(feed, gone, 0);
    }
  }

  /**
   * Makes a remnant of an emptied replica whose zone only replies have told of. The list here is
   * older than that zone, and would deny its names.
   *
   * @param time when the origin still had the zone, by the clock that also dates its lists
   */
  public void leaveUntilListed(Feed feed, Name apex, long time) {
    feed.remnants.add(apex, Heir.listAfter(time));
  }

  /** In a new epoch, only a whole zone that is still shown from the old one can be behind. */
  private boolean hasWholeZoneAbove(Feed feed, Name apex) {
    for (Name name = apex; !name.isRoot(); ) {
      name = name.parent();
      Zone zone = context.zone(name);
      if (zone != null && zone.whole() && zone.info().origin().equals(feed.origin)) {
        return true;
      }
    }
    return false;
  }

  /** At the end of a log entry, removes the remnants that are no longer needed, if they are few. */
  public void review(Feed feed) {
    List<Name> spent =
        feed.remnants.isEmpty() || feed.incoming.isUnderWay() ? List.of() : spent(feed);
    feed.remnants.setClearingDue(spent.size() > FEW);
    if (!feed.remnants.isClearingDue()) {
      spent.forEach(apex -> remove(feed, apex));
    }
  }

  /** Removes one slice of the spent remnants, when there are many. */
  public void clear(Feed feed) {
    if (!feed.incoming.isUnderWay()) {
      spent(feed).stream().limit(ToldList.ZONES_A_SLICE - FEW).forEach(apex -> remove(feed, apex));
    }
  }

  /** The remnants that are no longer needed. A remnant whose zone is listed again is forgotten. */
  private List<Name> spent(Feed feed) {
    feed.remnants.removeIf(apex -> feed.catalog.get(apex) != null);
    return feed.remnants.review((apex, heir) -> awaited(context, feed, apex, heir));
  }

  private void remove(Feed feed, Name apex) {
    feed.remnants.remove(apex);
    replicas.remove(feed, apex);
  }

  /**
   * The zone above and the sequence that a remnant still waits for, or null. A partial replica
   * above asks for the names, and so is never behind.
   */
  static @Nullable Heir awaited(Context context, Feed feed, Name apex, Heir known) {
    if (known.isListAfter(feed.listed() ? feed.heartbeat.time() : 0)) {
      return known;
    }
    Listing above = null;
    for (Name name = apex; above == null && !name.isRoot(); ) {
      name = name.parent();
      above = feed.catalog.get(name);
    }
    Zone zone = above == null ? null : context.zone(above.apex());
    if (above == null
        || zone == null
        || !zone.whole()
        || !zone.info().origin().equals(feed.origin)) {
      return null;
    }
    Heir heir =
        new Heir(
            above.id(),
            known.id() == above.id()
                ? Math.min(known.sequence(), above.sequence())
                : above.sequence());
    return feed.held(above.id()) != null && zone.head().sequence() >= heir.sequence() ? null : heir;
  }
}
