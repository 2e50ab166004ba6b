package interisland.replication.feed.registry;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedEvent;
import interisland.replication.feed.model.FeedEvents;
import interisland.replication.feed.model.Floors;
import interisland.replication.feed.model.Holding;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Behind;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import interisland.zone.journal.Ledger;
import interisland.zone.lookup.Overrides;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps the zones that lookups see in step with each origin's list: which exist, which are whole,
 * how old each is and whether it may be shown. It runs only while a command is applied.
 */
public final class Replicas {
  private final Context context;
  private final Floors floors;
  private final Supplier<Registry> registry;
  private final FeedEvents events;

  public Replicas(Context context, Supplier<Registry> registry, FeedEvents events) {
    this.context = context;
    floors = new Floors(context.store());
    this.registry = registry;
    this.events = events;
  }

  /**
   * Stops waiting for the origin's word after a restore. Its zones are stale until it comes.
   * Returns the time from which they age.
   */
  public long serveStale(Feed feed) {
    List<Listing> held = feed.holdings.keys().stream().map(feed.catalog::require).toList();
    long bound =
        feed.catalog.all().stream().mapToLong(each -> each.shape().staleAfterMs()).max().orElse(0);
    long stale = Math.clamp(context.replica().time() - bound - 1000, 0, beatTime(feed));
    if (feed.recovery.isUnconfirmed()) {
      context.editor().setConfirmedAt(feed.origin, stale);
    } else {
      held = List.of(); // zones that have caught up stay fresh
    }
    feed.recovery.giveUp();
    for (Listing listing : held) {
      Zone zone = context.zone(listing.apex());
      if (zone != null && zone.info().confirmedAt() > stale) {
        context.editor().setInfo(zone.apex(), zone.info().withConfirmedAt(stale));
      }
      refresh(feed, listing);
    }
    feed.behind()
        .filter(Zone::whole)
        .toList()
        .forEach(zone -> showAsHeld(feed, zone.apex(), stale));
    return stale;
  }

  /**
   * Shows, as it is held, a whole replica that has forked or has yet to catch up with the origin's
   * first word.
   */
  private void showAsHeld(Feed feed, Name apex, long time) {
    Zone zone = requireNonNull(context.zone(apex));
    Listing listing = feed.catalog.get(apex);
    Holding holding = listing == null ? null : feed.holdings.get(listing.id());
    if (listing != null && holding != null) {
      feed.holdings.put(listing.id(), new Holding(0, holding.awaited(), holding.marksFrom()));
    }
    feed.forks.unproven().remove(apex);
    ZoneInfo info = zone.info();
    context.editor().setInfo(apex, info.withConfirmedAt(Math.clamp(info.confirmedAt(), 0, time)));
    context.editor().withhold(apex, Behind.FEED, false);
    events.zoneChanged(apex);
  }

  /** Stops showing a zone that is set aside. It can still be exported. */
  public void withdraw(Feed feed, Name apex) {
    if (!feed.forks.withdraw(apex)) {
      return;
    }
    context.editor().withhold(apex, Behind.FEED, true);
    events.zoneChanged(apex);
    Listing listing = feed.forks.isCarried(apex) ? feed.catalog.get(apex) : null;
    if (listing != null && feed.declines(listing)) {
      feed.endSession(); // its copy may be on the way
    }
  }

  /**
   * Shows a carried replica as its new origin's first version. An island that was restored may have
   * shown a later one, so it waits for the copy.
   */
  void showCarried(Feed feed, Name apex) {
    if (!feed.recovery.followsRestore()) {
      context.editor().withhold(apex, Behind.FEED, false);
      events.zoneChanged(apex);
    }
  }

  /** Withholds the whole replicas until they have caught up with a heartbeat made from now on. */
  public void awaitOrigin(Feed feed) {
    feed.recovery.begin(context.replica().time());
    for (long id : feed.holdings.keys()) {
      Zone zone = feed.held(id);
      if (zone != null) {
        context.editor().withhold(zone.apex(), Behind.FEED, true);
        events.zoneChanged(zone.apex());
      }
    }
  }

  /** Places every zone again, after the patterns or the suffixes changed. */
  void placeAll(Feed feed) {
    events.tell(
        new FeedEvent.TurningPartial(
            feed.catalog.all().stream()
                .filter(
                    listing ->
                        isEntitled(feed, listing.apex())
                            && mustShrink(feed, listing)
                            && keepsNames(feed, listing))
                .map(Listing::apex)
                .toList()));
    feed.catalog.all().forEach(listing -> place(feed, listing));
  }

  /** Whether an origin may have a zone at this apex. */
  boolean isEntitled(Feed feed, Name apex) {
    return registry.get().claims.speaksFor(feed, apex) && !apex.equals(Overrides.APEX);
  }

  public void place(Feed feed, Listing listing) {
    Name apex = listing.apex();
    Zone zone = context.zone(apex);
    boolean itsOwn = zone != null && zone.info().origin().equals(feed.origin);
    if (itsOwn && feed.forks.isParked(apex)) {
      return;
    }
    if (itsOwn && !isEntitled(feed, apex) && registry.get().claims.keeps(zone)) {
      withdraw(feed, apex);
    } else if (!isEntitled(feed, apex)
        || (zone != null && zone.info().origin().equals(context.island()))
        || (!itsOwn && registry.get().claims.isTaken(zone))) {
      letGo(feed, listing);
      remove(feed, apex);
    } else if (zone == null || !itsOwn) {
      makePartial(feed, listing, 0);
    } else if (mustShrink(feed, listing)) {
      shrink(feed, listing);
    } else if (!zone.whole() && !isOfListedEpoch(feed, listing, zone)) {
      makePartial(feed, listing, 0);
    } else {
      reinstate(feed, zone);
      refresh(feed, listing);
    }
  }

  /**
   * Whether the replica is of its listing's epoch. A resolver's zone may be of the feed's epoch
   * instead, as a restore by an earlier version listed it in the epoch that it then left.
   */
  private boolean isOfListedEpoch(Feed feed, Listing listing, Zone zone) {
    long epoch = zone.head().epoch();
    return epoch == listing.shape().epoch() || (!listing.shape().whole() && epoch == feed.epoch());
  }

  private boolean mustShrink(Feed feed, Listing listing) {
    Name apex = listing.apex();
    Zone zone = context.zone(apex);
    return zone != null
        && zone.whole()
        && zone.info().origin().equals(feed.origin)
        && !feed.isSetAside(apex)
        && !awaitsAdoption(feed, listing.id())
        && !(listing.shape().whole() && feed.wants(apex));
  }

  /** Whether a whole replica is followed and shown, so that its names can stay as it shrinks. */
  private boolean keepsNames(Feed feed, Listing listing) {
    return feed.holdings.get(listing.id()) != null
        && !feed.forks.hasNumber(listing.id())
        && !requireNonNull(context.zone(listing.apex())).info().withheld();
  }

  /** Whether a whole replica may have changes that its origin lacks, and must stay as it is. */
  private boolean awaitsAdoption(Feed feed, long id) {
    return feed.held(id) != null
        && (feed.offer.epoch() > feed.epoch()
            || (feed.forks.hasNumber(id) && !feed.refills.isOrdered(id)));
  }

  /** Makes a whole replica partial. If it was shown, the names that are held on demand stay. */
  private void shrink(Feed feed, Listing listing) {
    Name apex = listing.apex();
    boolean followed = feed.holdings.get(listing.id()) != null;
    boolean adopted = feed.forks.hasNumber(listing.id());
    boolean keeps = keepsNames(feed, listing);
    letGo(feed, listing);
    Zones before = context.editor().snapshot();
    Head head = requireNonNull(before.get(apex)).head();
    empty(feed, listing, followed && !adopted ? head.sequence() : 0);
    if (adopted) {
      adopt(feed, apex);
      return;
    }
    if (keeps && requireNonNull(context.zone(apex)).head().sequence() == head.sequence()) {
      events.tell(new FeedEvent.TurnedPartial(before, apex));
    }
    events.zoneChanged(apex);
  }

  /**
   * Ends a zone's wait for the sequence that was shown, which is of another branch. Sequences say
   * nothing about two sides of a fork, so their serials are compared instead.
   */
  void dropFloor(Feed feed, Name apex) {
    Listing listing = feed.catalog.get(apex);
    Holding holding = listing == null ? null : feed.holdings.get(listing.id());
    if (listing == null || holding == null) {
      restart(feed, apex);
      return;
    }
    long floor = feed.recovery.followsRestore() ? listing.sequence() : 0;
    feed.holdings.put(listing.id(), new Holding(floor, holding.awaited(), holding.marksFrom()));
    context.editor().bar(apex, true);
    refresh(feed, listing);
  }

  /** Whether a copy must wait, as the names that it would replace may be of another history. */
  public boolean awaitsComparison(Feed feed, Name apex) {
    Zone zone = context.zone(apex);
    return zone != null && !zone.whole() && zone.size() > 0 && events.isSuspect(feed.origin, apex);
  }

  /** Shows a withdrawn zone that is listed again, unless a restore of this island withholds it. */
  private void reinstate(Feed feed, Zone zone) {
    if (feed.forks.reinstate(zone.apex()) && !feed.recovery.isUnderWay()) {
      context.editor().withhold(zone.apex(), Behind.FEED, false);
      events.zoneChanged(zone.apex());
    }
  }

  void makePartial(Feed feed, Listing listing, long sequence) {
    empty(feed, listing, sequence);
    events.zoneChanged(listing.apex());
  }

  private void empty(Feed feed, Listing listing, long sequence) {
    Zone zone = context.zone(listing.apex());
    if (zone != null && zone.whole()) {
      marks().note(listing.apex());
      context.ledger().remove(listing.apex());
    }
    feed.forks.replicaGone(listing.apex());
    long epoch = listing.shape().epoch();
    long floor = Math.max(sequence, floors.take(feed.origin, listing.apex(), epoch));
    context
        .editor()
        .installPartial(
            listing.apex(),
            new ZoneInfo(feed.origin, listing.shape().staleAfterMs(), 0),
            new Head(epoch, floor, new byte[0], new byte[0]));
  }

  /** Empties a forked partial replica, so that it fills from the origin's side of the fork. */
  public void adopt(Feed feed, Name apex) {
    if (feed.isSetAside(apex) || feed.keepsUnlisted(apex)) {
      remove(feed, apex);
      Listing successor = feed.catalog.get(apex);
      if (successor != null) {
        place(feed, successor);
      }
    }
    feed.forks.removeApex(apex);
    restart(feed, apex);
  }

  /** Empties a withheld partial replica, so that its names are sent afresh. It keeps its floor. */
  void askAgain(Zone zone) {
    context.editor().installPartial(zone.apex(), zone.info(), zone.head());
    events.zoneChanged(zone.apex());
  }

  /** Empties a partial replica, which then takes any sequence. */
  private void restart(Feed feed, Name apex) {
    Zone zone = context.zone(apex);
    if (zone != null && !zone.whole() && zone.info().origin().equals(feed.origin)) {
      feed.forks.unproven().remove(apex);
      Head start = new Head(zone.head().epoch(), 0, new byte[0], new byte[0]);
      // Sequences say nothing about two sides of a fork, so their serials must be compared.
      context
          .editor()
          .installPartial(
              apex,
              new ZoneInfo(feed.origin, zone.info().staleAfterMs(), 0).withBarred(true),
              start);
      events.zoneChanged(apex);
    }
  }

  public void remove(Feed feed, Name apex) {
    boolean forked = feed.forks.hasApex(apex);
    boolean withdrawn = feed.forks.isWithdrawn(apex);
    feed.forks.replicaGone(apex);
    if (withdrawn && !isEntitled(feed, apex)) {
      registry.get().claims.reassignSoon(apex); // another origin may be waiting for its place
    }
    Zone zone = context.zone(apex);
    if (zone != null && zone.info().origin().equals(feed.origin)) {
      marks().note(apex);
      if (!forked) {
        floors.raise(zone);
      }
      if (zone.whole() && !forked && !isEntitled(feed, apex)) {
        context.ledger().suspend(apex); // the next origin may go on from this version
      } else if (zone.whole()) {
        context.ledger().remove(apex);
      } else {
        context.editor().remove(apex);
      }
      registry.get().claims.replicaGone(apex);
      events.zoneChanged(apex);
    }
  }

  /** Stops following a zone's history. What is held of it ages from here on. */
  void letGo(Feed feed, Listing listing) {
    long id = listing.id();
    Holding holding = feed.holdings.get(id);
    if (holding != null) {
      marks().note(listing.apex());
      var _ = feed.holdings.remove(id);
      feed.seals.dropMarks(id, holding.marksFrom(), Long.MAX_VALUE);
      stopClock(feed, listing.apex());
      Zone zone = context.zone(listing.apex());
      if (zone != null && !feed.forks.hasNumber(id)) {
        floors.raise(zone, Math.max(zone.head().sequence(), holding.floor()));
      }
    }
    feed.copies.dropStaged(id);
    feed.copies.dropKept(id);
    feed.copies.dropFirst(id);
    feed.firstCopiesDue.remove(id);
    feed.ownList.forget(id);
    feed.reports.forget(id);
    feed.refills.end(id);
    feed.forks.removeNumber(id);
    feed.failures.forget(id);
    var _ = feed.gaps.endRefusal(id);
  }

  LastApplied marks() {
    return new LastApplied(context, registry.get());
  }

  /** Keeps later heartbeats and replies from vouching for a zone. */
  public void stopClock(Feed feed, Name apex) {
    Zone zone = context.zone(apex);
    if (zone != null && zone.info().confirmedAt() == ZoneInfo.WITH_ORIGIN) {
      context.editor().setInfo(apex, zone.info().withConfirmedAt(beatTime(feed)));
    } else if (zone != null && zone.info().confirmedAt() == ZoneInfo.WITH_REPLIES) {
      long time = context.editor().snapshot().confirmedAt(ZoneInfo.replySource(feed.origin));
      context.editor().setInfo(apex, zone.info().withConfirmedAt(time));
    }
  }

  /** Makes a checked full copy the zone. It is withheld while it is behind what was shown. */
  void install(Feed feed, Listing listing, Ledger.Copy copy, Head head, long confirmedAt) {
    long id = listing.id();
    Zone old = requireNonNull(context.zone(listing.apex()));
    Holding holding = feed.holdings.get(id);
    boolean sameHistory =
        old.whole()
            ? holding != null && !feed.forks.hasNumber(id)
            : old.head().epoch() == head.epoch();
    long floor =
        sameHistory ? Math.max(old.head().sequence(), holding == null ? 0 : holding.floor()) : 0;
    floor = Math.max(floor, floors.take(feed.origin, listing.apex(), head.epoch()));
    if (feed.recovery.followsRestore() && (!old.whole() || old.info().withheld())) {
      floor = Math.max(floor, listing.sequence());
    }
    // Names that are shown after a restore came from the origin since, so the floor is enough.
    boolean confirmed =
        feed.recovery.isUnconfirmed() && sameHistory && !old.info().withheld() && old.size() > 0;
    ZoneInfo info =
        new ZoneInfo(feed.origin, listing.shape().staleAfterMs(), believed(feed, confirmedAt))
            .with(Behind.FEED, !confirmed)
            // Sequences say nothing about two sides of a fork, so their serials must be compared.
            .withBarred(old.info().barred() || feed.forks.hasNumber(id));
    if (sameHistory && !info.barred()) {
      context.editor().makeFormer(listing.apex()); // held names answer until the copy is shown
    }
    if (holding == null) {
      context.ledger().goOn(copy, info, head);
    } else {
      context.ledger().install(copy, info, head);
      feed.seals.dropMarks(id, holding.marksFrom(), Long.MAX_VALUE);
    }
    feed.holdings.put(id, new Holding(floor, List.of(), head.sequence()));
    feed.refills.end(id);
    feed.failures.forget(id);
    feed.forks.endCarrying(listing.apex());
    marks().forget(listing.apex());
    var _ = feed.gaps.endRefusal(id);
    feed.forks.removeNumber(id);
    feed.touched.add(id);
    refresh(feed, listing);
    if (confirmed || requireNonNull(context.zone(listing.apex())).info().withheld()) {
      events.zoneChanged(listing.apex());
    }
  }

  /** Sets a zone's bound and, if it is held whole, its age and whether it may be shown. */
  public void refresh(Feed feed, Listing listing) {
    Zone zone = context.zone(listing.apex());
    if (zone == null || !zone.info().origin().equals(feed.origin)) {
      return;
    }
    // A carried replica takes no step until the holder's whole copy is in, which can take hours.
    if (feed.forks.isCarried(listing.apex())) {
      registry.get().claims.doubtUntilCaughtUp(feed, listing);
    }
    long confirmedAt = zone.info().confirmedAt();
    boolean withheld = zone.info().behind();
    Holding holding = feed.holdings.get(listing.id());
    if (holding != null && !feed.forks.hasNumber(listing.id())) {
      long sequence = zone.head().sequence();
      List<Holding.Moment> awaited = new ArrayList<>();
      for (Holding.Moment moment : holding.awaited()) {
        if (moment.sequence() <= sequence) {
          confirmedAt = moment.time();
        } else {
          awaited.add(moment);
        }
      }
      if (sequence >= listing.sequence()) {
        boolean withOrigin = listing.confirmedAt() == ZoneInfo.WITH_ORIGIN;
        confirmedAt = withOrigin ? ZoneInfo.WITH_ORIGIN : trueAt(feed, listing);
      }
      if (awaited.size() < holding.awaited().size()) {
        feed.holdings.put(listing.id(), new Holding(holding.floor(), awaited, holding.marksFrom()));
      }
      withheld =
          (withheld && feed.recovery.isUnconfirmed())
              || sequence < holding.floor()
              || feed.forks.unproven().has(listing.apex())
              || feed.forks.isWithdrawn(listing.apex());
    }
    long bound = listing.shape().staleAfterMs();
    if (bound != zone.info().staleAfterMs() || confirmedAt != zone.info().confirmedAt()) {
      context.editor().setInfo(listing.apex(), new ZoneInfo(feed.origin, bound, confirmedAt));
    }
    if (bound != zone.info().staleAfterMs()) {
      events.tell(new FeedEvent.BoundChanged(listing.apex()));
    }
    if (withheld != zone.info().behind()) {
      context.editor().withhold(listing.apex(), Behind.FEED, withheld);
      events.zoneChanged(listing.apex());
    }
  }

  /** When a listing's sequence was the newest, by our own clock. */
  long trueAt(Feed feed, Listing listing) {
    return listing.confirmedAt() == ZoneInfo.WITH_ORIGIN
        ? beatTime(feed)
        : believed(feed, listing.confirmedAt());
  }

  /** A time that the origin states, moved back as far as its last heartbeat's was. */
  private long believed(Feed feed, long stated) {
    long ahead = feed.heartbeat.clockAheadMs();
    return Math.min(ahead == 0 ? stated : Math.max(0, stated - ahead), beatTime(feed));
  }

  /** The time of the last heartbeat, as far as our own clock believes it. */
  long beatTime(Feed feed) {
    return context.editor().snapshot().confirmedAt(feed.origin);
  }
}
