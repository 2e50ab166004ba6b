package interisland.replication.feed.registry;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.federation.Deeds;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.ToldList;
import interisland.replication.feed.state.RemnantList.Heir;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Seam;
import interisland.replication.feed.wire.Stamp;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists, transactions and replies travel apart. When a cut ends, the zone above takes over its
 * names, but the replica of that may still be from before it had them. The cut then has a
 * <em>remnant</em>: an empty partial replica, in which every name misses, until the zone above has
 * caught up. An island leaves one where it sees a cut end, and at each {@link Seam}. A replica that
 * only replies have told of counts as one too, so it goes by the same rule. It runs only while a
 * command is applied.
 */
public record Remnants(Context context, Replicas replicas) {
  private static final int FEW = 64;

  /** Leaves a remnant if one is needed. Call it once a delisted zone's replica has been removed. */
  public void leave(Feed feed, Listing gone, boolean newEpoch) {
    Name apex = gone.apex();
    context.store().delete(replyKey(feed, apex));
    if (!isFree(feed, apex) || (newEpoch && !hasWholeZoneAbove(feed, apex))) {
      return;
    }
    Heir heir = feed.incoming.isUnderWay() ? Heir.UNKNOWN : awaited(feed, apex, Heir.UNKNOWN);
    if (heir != null) {
      feed.remnants.add(apex, heir);
      replicas.makePartial(feed, gone, 0);
    }
  }

  private boolean isFree(Feed feed, Name apex) {
    return context.zone(apex) == null && replicas.isEntitled(feed, apex);
  }

  /**
   * Notes that a reply has told of a zone, so that no older list ends it.
   *
   * @param time of the reply, by the clock that also dates the origin's lists
   */
  public void toldOf(Feed feed, Name apex, long time) {
    context
        .store()
        .put(
            replyKey(feed, apex),
            new ByteWriter().varint(time).varint(context.replica().time()).toBytes());
    if (feed.catalog.get(apex) == null) {
      feed.remnants.add(apex, Heir.listAfter(time));
    }
  }

  /** A reply says that the zone had gone by this time, which tells if the clock was set back. */
  public void toldGone(Feed feed, Name apex, long time) {
    if (lastReply(feed, apex) > time) {
      toldOf(feed, apex, time);
    }
  }

  /** Keeps a partial replica that a list of this time drops, if a later reply has told of it. */
  boolean outlasts(Feed feed, Name apex, long listTime) {
    Zone zone = replica(feed, apex);
    long time = zone == null || zone.whole() ? 0 : lastReply(feed, apex);
    boolean later = time > listTime && replicas.isEntitled(feed, apex);
    if (later) {
      feed.remnants.add(apex, Heir.listAfter(time));
    }
    return later;
  }

  private long lastReply(Feed feed, Name apex) {
    byte[] row = context.store().get(replyKey(feed, apex));
    return row == null ? 0 : new ByteReader(row).varint();
  }

  /**
   * Whether the last reply was dated by a clock that was ahead, and the list is known to have been
   * made since it arrived. That clock may have been set back.
   */
  private boolean isListedSinceArrival(Feed feed, Name apex) {
    byte[] row = context.store().get(replyKey(feed, apex));
    if (row == null || !feed.listed()) {
      return false;
    }
    ByteReader in = new ByteReader(row);
    long stated = in.varint();
    long arrivedAt = in.varint();
    return stated > arrivedAt && feed.heartbeat.madeAfter().time() > arrivedAt;
  }

  private static byte[] replyKey(Feed feed, Name apex) {
    return FeedTable.REPLY_TIMES.key(feed.origin).raw(apex.wire()).toBytes();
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

  /** Whether the feed has remnants, or may need one. Only a change to the feed makes this true. */
  boolean needsReview(Feed feed) {
    return !feed.own
        && (!feed.remnants.isEmpty()
            || !feed.seams.uncharted().isEmpty()
            || feed.seams.zones().stream().anyMatch(apex -> !seamsAhead(feed, apex).isEmpty()));
  }

  /**
   * The seams that a zone's replica has yet to reach. On another branch its sequence says nothing,
   * so it may lack any that it had not reached before it parted.
   */
  private List<Seam> seamsAhead(Feed feed, Name apex) {
    Zone zone = feed.own ? null : replica(feed, apex);
    return zone == null || zone.soa() == null
        ? List.of()
        : feed.seams.of(apex).stream()
            .filter(
                seam ->
                    seam.isAfter(zone.head())
                        || (Branches.hasParted(feed, apex)
                            && seam.epoch() == zone.head().epoch()
                            && !feed.seams.reached(apex).contains(seam)))
            .toList();
  }

  private List<Seam> seamsReached(Feed feed, Name apex) {
    Zone zone = replica(feed, apex);
    if (zone == null || zone.soa() == null) {
      return List.of();
    }
    Stamp changed = feed.lineage(apex).changed();
    boolean onBranch =
        !changed.isStart()
            && feed.timeline.covers(changed)
            && !feed.forks.unproven().has(apex)
            && !Branches.hasParted(feed, apex);
    List<Seam> candidates = onBranch ? feed.seams.of(apex) : feed.seams.reached(apex);
    return candidates.stream().filter(seam -> !seam.isAfter(zone.head())).toList();
  }

  /** Notes which replicas are behind a seam at their own apex, and says whether that changed. */
  boolean reviewUncharted(Feed feed) {
    List<Name> apexes = new ArrayList<>();
    for (Name apex : feed.seams.zones()) {
      Listing listing = feed.catalog.get(apex);
      if (listing != null
          && isBehind(feed, listing, listing.sequence())
          && seamsAhead(feed, apex).stream().anyMatch(seam -> mayLieAnywhere(feed, apex, seam))) {
        apexes.add(apex);
      }
    }
    return feed.seams.setUncharted(apexes);
  }

  /** A replica that has a seam's wildcard already answers the hidden names as its origin does. */
  private boolean mayLieAnywhere(Feed feed, Name apex, Seam seam) {
    Zone zone = replica(feed, apex);
    return seam.name().equals(apex)
        || (seam.name().isWildcard() && (zone == null || !zone.exists(seam.name())));
  }

  /**
   * At the end of a log entry, removes the remnants that are no longer needed, if they are few, and
   * leaves those that the seams call for.
   */
  public void review(Feed feed) {
    if (!feed.own && !feed.incoming.isUnderWay()) {
      feed.seams.setReached(apex -> seamsReached(feed, apex));
    }
    List<Name> spent =
        feed.remnants.isEmpty() || feed.incoming.isUnderWay() ? List.of() : spent(feed);
    feed.remnants.setClearingDue(spent.size() > FEW);
    if (!feed.remnants.isClearingDue()) {
      spent.forEach(apex -> remove(feed, apex));
    }
    for (Name apex : feed.seams.zones()) {
      seamsAhead(feed, apex).forEach(seam -> leaveAt(feed, apex, seam));
    }
  }

  private void leaveAt(Feed feed, Name apex, Seam seam) {
    Name cut = seam.name();
    Listing above = Deeds.nearest(cut, feed.catalog::get);
    if (cut.isWildcard() || above == null || !above.apex().equals(apex) || !isFree(feed, cut)) {
      return;
    }
    Listing.Shape shape = above.shape();
    long sequence = seam.epoch() == shape.epoch() ? seam.sequence() : 0;
    Heir heir = awaited(feed, cut, new Heir(above.id(), sequence));
    if (heir != null) {
      feed.remnants.add(cut, heir);
      Listing.Shape empty = new Listing.Shape(cut, shape.epoch(), shape.staleAfterMs(), false);
      replicas.makePartial(feed, new Listing(0, empty, 0, 0), 0);
    }
  }

  /** Removes one slice of the spent remnants, when there are many. */
  public void clear(Feed feed) {
    if (!feed.incoming.isUnderWay()) {
      spent(feed).stream().limit(ToldList.ZONES_A_SLICE - FEW).forEach(apex -> remove(feed, apex));
    }
  }

  /**
   * The remnants that are no longer needed. One whose zone is listed again is forgotten, and so is
   * one that has forked, which only an adoption may remove.
   */
  private List<Name> spent(Feed feed) {
    feed.remnants.removeIf(apex -> feed.catalog.get(apex) != null || feed.forks.hasApex(apex));
    return feed.remnants.review(
        (apex, heir) -> {
          Zone zone = replica(feed, apex);
          if (zone == null) {
            return awaitsListedDeed(feed, apex, heir) ? heir : null;
          }
          // Names are held until a reply drops them.
          return zone.size() > 0 ? heir : awaited(feed, apex, heir);
        });
  }

  /**
   * Whether the list is from before its origin had the deed, and before a reply told of the zone.
   * Such a list ends the replica, but the next one may still be older than the zone.
   */
  private boolean awaitsListedDeed(Feed feed, Name apex, Heir heir) {
    return feed.origin.equals(context.directory().federation().holder(apex))
        && !replicas.isEntitled(feed, apex)
        && awaitsLaterList(feed, apex, heir);
  }

  private boolean awaitsLaterList(Feed feed, Name apex, Heir heir) {
    return heir.isListAfter(feed.listed() ? feed.heartbeat.time() : 0)
        && !isListedSinceArrival(feed, apex);
  }

  /** Gives an empty replica back to each remnant that has {@linkplain #awaitsListedDeed waited}. */
  void reinstate(Feed feed) {
    feed.remnants.forEach(
        (apex, heir) -> {
          if (feed.catalog.get(apex) == null
              && isFree(feed, apex)
              && awaitsLaterList(feed, apex, heir)) {
            Listing.Shape empty = new Listing.Shape(apex, feed.epoch(), Long.MAX_VALUE, false);
            replicas.makePartial(feed, new Listing(0, empty, 0, 0), 0);
          }
        });
  }

  private void remove(Feed feed, Name apex) {
    feed.remnants.remove(apex);
    context.store().delete(replyKey(feed, apex));
    replicas.remove(feed, apex);
  }

  /** The list, or the zone above and its sequence, that a remnant still waits for, or null. */
  private @Nullable Heir awaited(Feed feed, Name apex, Heir known) {
    if (awaitsLaterList(feed, apex, known)) {
      return known;
    }
    for (Name name = apex; !name.isRoot(); ) {
      name = name.parent();
      if (context.suffixes().local().has(name)) {
        return null;
      }
      Listing above = feed.catalog.get(name);
      if (above != null) {
        return lacking(feed, above, known);
      }
    }
    return null;
  }

  /**
   * The version that a listed zone's replica has yet to reach, or null. It is the known one, or
   * else the listed one.
   */
  @Nullable Heir lacking(Feed feed, Listing listing, Heir known) {
    long sequence =
        known.id() == listing.id()
            ? Math.min(known.sequence(), listing.sequence())
            : listing.sequence();
    return isBehind(feed, listing, sequence) ? new Heir(listing.id(), sequence) : null;
  }

  /** Whether a listed zone's replica has verdicts from before this sequence. */
  private boolean isBehind(Feed feed, Listing listing, long sequence) {
    Zone zone = replica(feed, listing.apex());
    if (zone == null) {
      return false;
    }
    boolean older = zone.head().sequence() < sequence || Branches.hasParted(feed, listing.apex());
    return zone.whole()
        ? older || feed.held(listing.id()) == null
        : older && zone.size() > 0 && listing.shape().whole();
  }

  private @Nullable Zone replica(Feed feed, Name apex) {
    Zone zone = context.zone(apex);
    return zone != null && zone.info().origin().equals(feed.origin) ? zone : null;
  }
}
