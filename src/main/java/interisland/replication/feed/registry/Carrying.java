package interisland.replication.feed.registry;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.federation.Title;
import interisland.origin.serial.OwnSerials;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.state.Carried;
import interisland.replication.feed.state.Moment;
import interisland.replication.feed.state.Strand;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Behind;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.journal.Ledger;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a subscriber's replica from one origin to the next. The replica is <em>carried</em> until
 * the next origin's copy is in, since that origin may give the zone on first, and a tail is of no
 * use without the version that it follows.
 *
 * <p>A carried replica is <em>parked</em>, and withheld, until the holder lists the zone. If the
 * holder began with this version, the replica is then shown as the holder's. If it began with a
 * later one, the replica first drains at the islands in between. It runs only while a command is
 * applied.
 */
public record Carrying(Context context, Registry registry, Replicas replicas) {
  /**
   * Parks a replica that has all that its origin keeps, if the zone is wanted and may go on
   * elsewhere or later. Returns whether it did.
   *
   * @param successor the origin's new listing at the apex
   */
  public boolean park(Feed feed, Name apex, @Nullable Listing successor) {
    Zone zone = context.zone(apex);
    if (zone == null
        || !zone.whole()
        || !zone.info().origin().equals(feed.origin)
        || zone.info().unsound()
        || !isWanted(apex)
        || !mayHaveMoved(feed, zone, successor)) {
      return false;
    }
    var _ = feed.forks.endDraining(apex);
    feed.forks.removeApex(apex);
    Carried carried = feed.forks.carried(apex);
    if (carried == null || carried.head().sequence() != zone.head().sequence()) {
      Moment now = Moment.of(context.replica().time(), context.replica());
      feed.forks.carry(apex, new Carried(feed.origin, zone.head(), now));
    }
    replicas.withdraw(feed, apex);
    return true;
  }

  /** A zone that its origin lists again has been away if that begins past the end of its tail. */
  private boolean mayHaveMoved(Feed feed, Zone zone, @Nullable Listing successor) {
    Name apex = zone.apex();
    return !replicas.isEntitled(feed, apex)
        || (successor != null
            && (successor.hasMoved()
                || feed.forks.isCarried(apex)
                || (feed.told.all().tails().containsKey(apex)
                    && firstCopy(feed, apex) > zone.head().sequence())));
  }

  private static long firstCopy(Feed feed, Name apex) {
    return feed.told.all().firstCopies().getOrDefault(apex, Cursor.NONE);
  }

  private boolean isWanted(Name apex) {
    return ZonePattern.anyMatches(registry.settings.patterns, apex);
  }

  /**
   * Makes a replica the first version of an origin that the zone has left, and has it drain there.
   */
  public void drainAt(Feed feed, Zone zone, Feed next, long epoch) {
    Name apex = zone.apex();
    pass(feed, zone, next, epoch);
    var shape = new Listing.Shape(apex, epoch, zone.info().staleAfterMs(), true);
    next.forks.drain(new Listing(Control.Place.UNLISTED, shape, zone.head().sequence(), 0));
    next.inquiries.resetTails();
    replicas.withdraw(next, apex);
  }

  private void pass(Feed feed, Zone zone, Feed next, long epoch) {
    Name apex = zone.apex();
    Carried carried = feed.forks.carried(apex);
    feed.forks.replicaGone(apex);
    if (carried != null) {
      next.forks.carry(apex, carried);
    }
    if (!next.equals(feed)) {
      registry.claims.reassignSoon(
          apex); // ends the replies that were under way from the last origin
    }
    Head head = zone.head();
    if (carried != null
        && carried.maker().equals(next.origin)
        && carried.head().sequence() == head.sequence()
        && carried.head().epoch() == epoch) {
      head = carried.head();
    } else if (!next.equals(feed) || epoch != head.epoch()) {
      head = Ledger.Copy.firstHead(apex, epoch, head);
    }
    ZoneInfo info = zone.info();
    context
        .ledger()
        .passTo(
            apex,
            new ZoneInfo(next.origin, info.staleAfterMs(), info.confirmedAt())
                .with(Behind.FEED, true),
            head);
  }

  /**
   * Call it before a new listing is placed, so that the copy which follows can be taken. A late
   * list of an earlier holder leaves the replica to {@link #review}, which also asks for that copy.
   */
  void listed(Feed lister, Name apex) {
    Zone zone = context.zone(apex);
    Feed feed = zone == null ? null : registry.peek(zone.info().origin());
    if (feed != null
        && feed.forks.isParked(apex)
        && lister.origin.equals(registry.tenures.deeds().holder(apex))) {
      var _ = settle(feed, apex);
    }
  }

  /** At the end of a log entry, moves on each of a feed's parked replicas that can. */
  void review(Feed feed) {
    for (Name apex : registry.stirred.among(feed.forks.withdrawn())) {
      if (feed.forks.isParked(apex) && settle(feed, apex)) {
        placeAnew(apex);
      }
    }
  }

  /** Drops a parked replica, at an operator's order. */
  public void giveUp(Feed feed, Name apex) {
    replicas.remove(feed, apex);
    placeAnew(apex);
  }

  private void placeAnew(Name apex) {
    String holder = registry.tenures.deeds().holder(apex);
    Feed feed = holder == null ? null : registry.take(holder);
    Listing listing = feed == null || feed.own ? null : feed.catalog.get(apex);
    if (feed != null && listing != null) {
      replicas.place(feed, listing);
      if (listing.shape().whole() && feed.takes(apex)) {
        feed.endSession(); // its opening declined the zone
      }
    }
  }

  /** Returns false if the replica stays parked. */
  private boolean settle(Feed parkedAt, Name apex) {
    Zone zone = context.zone(apex);
    Deed deed = registry.tenures.deeds().of(apex);
    if (zone == null
        || !zone.info().origin().equals(parkedAt.origin)
        || deed == null
        || !isWanted(apex)
        || !registry.topology().isIsland(deed.holder())) {
      return drop(parkedAt, apex);
    }
    if (deed.holder().equals(context.island())) {
      return settleAsHolder(parkedAt, zone, deed);
    }
    Carried carried = requireNonNull(parkedAt.forks.carried(apex));
    if (!deed.holder().equals(parkedAt.origin) && deed.since() != carried.generation()) {
      registry
          .follow(parkedAt.origin)
          .forks
          .carry(apex, carried.heldBy(deed.holder(), deed.since()));
    }
    Feed holder = registry.peek(deed.holder());
    if (holder == null || !hasSpoken(holder, apex)) {
      return false;
    }
    if (isOvertaken(holder, apex, carried)) {
      registry.awaitingHeartbeat.add(apex);
      return false;
    }
    Listing listing = holder.catalog.get(apex);
    return (listing != null && listing.shape().whole())
        ? goOn(registry.follow(parkedAt.origin), zone, deed, listing)
        : drop(parkedAt, apex);
  }

  /**
   * The replica gives way to the export, but its history must first reach that version. It stays
   * while the zone is awaited, as the suffix may move on instead.
   */
  private boolean settleAsHolder(Feed parkedAt, Zone zone, Deed deed) {
    Name apex = zone.apex();
    long given = new OwnSerials(context.replica(), context.ledger()).inheritedSequence(apex);
    if (given > zone.head().sequence()) {
      return drainOnward(registry.follow(parkedAt.origin), zone, deed, given);
    }
    return !registry.tenures.awaited().containsKey(apex) && drop(parkedAt, apex);
  }

  /** Whether the holder's list shows what has become of the zone. */
  private boolean hasSpoken(Feed holder, Name apex) {
    Listing nearest = Deeds.nearest(apex, holder.catalog::get);
    return holder.listed()
        && holder.wants(apex)
        && !holder.incoming.isUnderWay()
        && registry.claims.speaksFor(holder, apex)
        && (nearest == null || !nearest.hasMoved());
  }

  /**
   * Whether a tail has led the replica past the holder's first version, and the list that names
   * that version may be older than the tail. The zone has then moved on, and the news is due.
   */
  private boolean isOvertaken(Feed holder, Name apex, Carried carried) {
    long first = firstCopy(holder, apex);
    return first != Cursor.NONE
        && first < carried.head().sequence()
        && holder.heartbeat.madeAfter().ageMs(context.replica())
            >= carried.reached().ageMs(context.replica());
  }

  private boolean goOn(Feed feed, Zone zone, Deed deed, Listing listing) {
    Name apex = zone.apex();
    Feed holder = registry.follow(deed.holder());
    long first = firstCopy(holder, apex);
    if (first == zone.head().sequence()
        || beganWithoutPapers(holder, deed, zone)
        || (first == Strand.sequenceInMidStrand(deed) && hasEveryTail(feed, zone, deed, first))) {
      Carried carried = requireNonNull(feed.forks.carried(apex));
      context.ledger().passTo(apex, zone.info(), zone.head().at(first));
      feed.forks.carry(apex, carried.heldBy(holder.origin, deed.since()));
      pass(feed, requireNonNull(context.zone(apex)), holder, listing.shape().epoch());
      replicas.showCarried(holder, apex);
      return true;
    }
    return drainOnward(feed, zone, deed, first);
  }

  /** Has the replica drain at the next island that may lead it to a sequence, or else drops it. */
  private boolean drainOnward(Feed feed, Zone zone, Deed deed, long first) {
    Name apex = zone.apex();
    Optional<String> between = nextToAsk(feed, zone, deed, first);
    if (between.isEmpty()) {
      return drop(feed, apex);
    }
    Feed next = registry.follow(between.get());
    Carried carried = requireNonNull(feed.forks.carried(apex));
    feed.forks.carry(apex, carried.heldBy(deed.holder(), deed.since()).asking(next.origin));
    drainAt(feed, zone, next, epochAt(next, feed, zone));
    return true;
  }

  private Optional<String> nextToAsk(Feed feed, Zone zone, Deed deed, long first) {
    long sequence = zone.head().sequence();
    Carried carried = requireNonNull(feed.forks.carried(zone.apex()));
    List<String> asked = carried.heldBy(deed.holder(), deed.since()).asked();
    return Stream.concat(
            first > sequence ? islandsBefore(deed, carried) : Stream.empty(),
            islandsWithTail(zone.apex(), sequence))
        .filter(island -> isOtherIsland(island) && !asked.contains(island))
        .findFirst();
  }

  /** Whether a replica from before a holder that had no papers has all that the givers keep. */
  private boolean hasEveryTail(Feed feed, Zone zone, Deed deed, long first) {
    return zone.head().sequence() < Strand.sequenceWithoutPapers(deed)
        && nextToAsk(feed, zone, deed, first).isEmpty();
  }

  /** Whether the holder began with the replica's version, though it did not know its sequence. */
  private static boolean beganWithoutPapers(Feed holder, Deed deed, Zone zone) {
    Long began = holder.told.all().strands().get(zone.apex());
    return firstCopy(holder, zone.apex()) == Strand.sequenceWithoutPapers(deed)
        && began != null
        && began == Control.Version.checkOf(zone.head().digest());
  }

  /**
   * The islands that may have had the zone between the replica's maker and the holder, likeliest
   * first. Even the maker may have had it back in between.
   */
  private Stream<String> islandsBefore(Deed deed, Carried carried) {
    Title title = registry.topology().federation.title(deed.suffix());
    Stream<String> others =
        title == null || deed.giver().equals(carried.maker()) || deed.giver().equals(Deed.NOBODY)
            ? Stream.empty()
            : title.islands().stream().filter(island -> !island.equals(carried.maker()));
    return Stream.of(
            carried.holders().stream(), Stream.of(deed.giver()), others, Stream.of(carried.maker()))
        .flatMap(islands -> islands)
        .filter(island -> !island.equals(deed.holder()));
  }

  /** The islands whose lists name a tail that goes past this sequence. */
  private Stream<String> islandsWithTail(Name apex, long sequence) {
    return registry.feeds().values().stream()
        .filter(each -> each.told.all().tails().getOrDefault(apex, -1L) > sequence)
        .map(each -> each.origin);
  }

  /** A guess at the epoch of an origin's tail, whose first part corrects it. */
  private static long epochAt(Feed next, Feed feed, Zone zone) {
    return next.listed() && !next.equals(feed) ? next.epoch() : zone.head().epoch();
  }

  private boolean isOtherIsland(String party) {
    return registry.topology().isIsland(party) && !party.equals(context.island());
  }

  private boolean drop(Feed feed, Name apex) {
    replicas.remove(registry.follow(feed.origin), apex);
    return true;
  }
}
