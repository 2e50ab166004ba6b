package interisland.replication.feed.registry;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.SerialGuard;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedEvent;
import interisland.replication.feed.model.FeedEvents;
import interisland.replication.feed.state.Strand;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Resumptions;
import interisland.replication.feed.wire.ZoneRows;
import interisland.zone.Zone;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the replicas in step when a suffix changes hands. A replica is no longer shown once its
 * origin's list does not speak for it, and goes unless it is {@linkplain #keeps kept}. An own zone
 * is <em>ceded</em>: it may be the only copy, so it stays, unserved, until the new origin has that
 * very version, or an operator removes it. The state loop owns it.
 */
public final class Moves {
  /** Our own zones under another island's deed. This follows from the zones and the deeds. */
  private final NavigableSet<Name> ceded = new TreeSet<>();

  /**
   * The ceded and local zones that were replaced or removed. It is stored, as the last steps of a
   * log entry may leave some for the next.
   */
  private final SortedSet<Name> vacated;

  private final Context context;
  private final Registry registry;
  private final FeedEvents events;

  Moves(Context context, Registry registry, FeedEvents events) {
    this.events = events;
    this.context = context;
    this.registry = registry;
    vacated = registry.tenures.state.vacated;
    findCeded();
  }

  private void findCeded() {
    ceded.clear();
    context.suffixes().outdatedZones().stream().filter(apex -> !isOurs(apex)).forEach(ceded::add);
  }

  private boolean isOurs(Name name) {
    return context.island().equals(registry.tenures.deeds().holder(name));
  }

  boolean hasCededZoneOver(Name name) {
    return !ceded.isEmpty()
        && Deeds.nearest(name, apex -> ceded.contains(apex) ? apex : null) != null;
  }

  /** After deeds or lists changed: zones that an origin lost go first, and then the gained come. */
  void reassign(Replicas replicas, Serving serving) {
    findCeded();
    registry.tenures.awaited().forEach((apex, promise) -> parkIfPromised(replicas, apex, promise));
    for (Name apex :
        Stream.concat(ceded.stream(), registry.takeOwn().tails.all().keySet().stream()).toList()) {
      String holder = registry.tenures.deeds().holder(apex);
      if (holder != null && registry.topology().isIsland(holder)) {
        registry.follow(holder);
      }
    }
    for (boolean gaining : new boolean[] {false, true}) {
      for (Feed feed : registry.takeAll()) {
        if (!feed.own
            && feed.catalog.all().stream()
                .anyMatch(listing -> isMisplaced(replicas, feed, listing, gaining))) {
          feed.endSession();
          replicas.placeAll(feed);
        }
      }
    }
    context.editor().snapshot().all().forEach(zone -> dropIfUnlisted(replicas, zone));
    registry.takeAll().forEach(new Remnants(context, replicas)::reinstate);
    registry.takeAll().forEach(feed -> offer(serving, feed, feed.catalog.all()));
    events.tell(new FeedEvent.SuffixesMoved());
  }

  /** As {@link #reassign}, for zones whose replicas have left their origins. */
  void reassign(Replicas replicas, Serving serving, Collection<Name> apexes) {
    for (Feed each : List.copyOf(registry.feeds().values())) {
      for (Name apex : apexes) {
        Listing listing = each.own ? null : each.catalog.get(apex);
        if (listing != null) {
          reassign(replicas, serving, registry.follow(each.origin), listing);
        }
        if (each.remnants.has(apex)) {
          new Remnants(context, replicas).reinstate(registry.follow(each.origin));
        }
      }
    }
    apexes.stream()
        .map(context::zone)
        .filter(Objects::nonNull)
        .forEach(zone -> dropIfUnlisted(replicas, zone));
    events.tell(new FeedEvent.SuffixesMoved());
  }

  private void reassign(Replicas replicas, Serving serving, Feed feed, Listing listing) {
    if (isMisplaced(replicas, feed, listing, false) || isMisplaced(replicas, feed, listing, true)) {
      feed.endSession();
      replicas.place(feed, listing);
    }
    offer(serving, feed, List.of(listing));
  }

  /** A subscriber may have heard of the move first, and asked for a zone that we did not offer. */
  private static void offer(Serving serving, Feed feed, List<Listing> listings) {
    feed.served().stream()
        .filter(subscriber -> !subscriber.state.opening)
        .forEach(
            subscriber -> listings.forEach(listing -> serving.offer(feed, subscriber, listing)));
  }

  /** A replica that the deed names has lost nothing, so it need not wait for its origin's list. */
  private void parkIfPromised(Replicas replicas, Name apex, Papers.Promise promise) {
    Zone zone = context.zone(apex);
    Feed feed = zone == null ? null : registry.peek(zone.info().origin());
    Listing listing = feed == null || feed.own ? null : feed.catalog.get(apex);
    if (zone != null
        && feed != null
        && listing != null
        && feed.held(listing.id()) != null
        && promise.matches(zone.head().digest())
        && !keeps(zone)) {
      registry.follow(feed.origin).endSession();
      replicas.letGo(feed, listing);
      var _ = new Carrying(context, registry, replicas).park(feed, apex, null);
    }
  }

  /** A reply can bring a partial replica before any list has named it. */
  private void dropIfUnlisted(Replicas replicas, Zone zone) {
    Feed feed = registry.take(zone.info().origin());
    if (feed == null || feed.own) {
      return;
    }
    Listing listing = feed.catalog.get(zone.apex());
    if (!registry.claims.speaksFor(feed, zone.apex())) {
      if (keeps(zone)) {
        replicas.withdraw(feed, zone.apex());
      } else {
        replicas.remove(feed, zone.apex());
      }
    } else if (listing != null && feed.forks.isWithdrawn(zone.apex())) {
      replicas.place(feed, listing);
    }
  }

  /**
   * Whether a replica stays, unshown, though its suffix has left its origin. That origin may have
   * gone back in time, so that a whole replica is the only copy of some changes. A deed does not
   * show that. The origin's next list does, and leaves it together with the deed.
   */
  boolean keeps(@Nullable Zone zone) {
    Feed feed = zone == null || !zone.whole() ? null : registry.peek(zone.info().origin());
    if (zone == null || feed == null || feed.own) {
      return false;
    }
    Name apex = zone.apex();
    Listing listing = feed.catalog.get(apex);
    if (feed.forks.isCarried(apex) && !feed.forks.hasApex(apex)) {
      return true;
    }
    boolean held = listing != null && feed.held(listing.id()) != null;
    if (!held && feed.isSetAside(apex)) {
      return !feed.forks.draining().contains(apex) || registry.topology().isIsland(feed.origin);
    }
    // A replica that awaits a first copy may need a tail instead.
    if (listing == null || (!held && !feed.told.all().firstCopies().containsKey(apex))) {
      return false;
    }
    if (feed.forks.hasNumber(listing.id())) {
      return !feed.refills.isOrdered(listing.id());
    }
    // A restored island's replica is only its backup's, and one that the deed names has lost
    // nothing.
    Papers.Promise promise = registry.tenures.awaited().get(apex);
    boolean dispensable =
        feed.recovery.isUnconfirmed() || (promise != null && promise.matches(zone.head().digest()));
    return (feed.forks.isWithdrawn(apex) || !dispensable)
        && registry.topology().isIsland(feed.origin)
        && (feed.wants(apex) || ZonePattern.anyMatches(registry.settings.patterns, apex));
  }

  /**
   * Moves parked replicas on, and drops the withdrawn ones that it no longer {@linkplain #keeps
   * keeps}.
   */
  void dropUnwanted(Replicas replicas, Feed feed) {
    new Carrying(context, registry, replicas).review(feed);
    for (Name apex : registry.stirred.among(feed.forks.withdrawn())) {
      Listing listing = feed.catalog.get(apex);
      if (listing != null && !replicas.isEntitled(feed, apex) && !keeps(context.zone(apex))) {
        replicas.place(registry.follow(feed.origin), listing);
        feed.endSession();
      }
    }
  }

  private boolean isMisplaced(Replicas replicas, Feed feed, Listing listing, boolean gaining) {
    boolean entitled = replicas.isEntitled(feed, listing.apex());
    Zone zone = context.zone(listing.apex());
    boolean present = zone != null && zone.info().origin().equals(feed.origin);
    return entitled == gaining
        && !keeps(zone)
        && !context.suffixes().local().has(listing.apex())
        && (entitled ? !present : present || feed.holdings.get(listing.id()) != null);
  }

  /**
   * Has an outdated zone removed as soon as its new origin lists it, or now if that origin is this
   * island. Says whether the zone is outdated.
   */
  public boolean release(Name apex) {
    Zone zone = context.suffixes().isOutdated(apex) ? context.zone(apex) : null;
    if (zone != null && registry.tenures.isUnpromised(apex)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("no deed names this version of %s, so it may have the only copy of some updates."
                  + " `zone export` it, see that the zone which replaces it has them, and then remove it with --force")
              .formatted(apex));
    } else if (zone != null && isOurs(apex) && !isSuperseded(apex)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("the suffix of %s has come back without that zone, so this may be its only copy."
                  + " `zone export` it if you need it, and then remove it with --force")
              .formatted(apex));
    } else if (zone != null && isOurs(apex)) {
      new OwnSerials(context.replica(), context.ledger()).end(zone);
    } else if (zone != null) {
      registry.tenures.released.add(apex);
    }
    return zone != null;
  }

  /**
   * Removes a ceded zone once a later holder has that very version. A zone from a primary is left
   * as an event.
   */
  public void received(String island, Control.Received receipt) {
    Name apex = receipt.apex();
    Zone zone = ceded.contains(apex) ? context.zone(apex) : null;
    if (zone != null
        && registry.tenures.isLaterHolder(apex, island, receipt.since())
        && Arrays.equals(receipt.digest(), Papers.brief(zone.head().digest()))) {
      if (SerialGuard.isNumberedBy(context.island(), zone)) {
        new OwnSerials(context.replica(), context.ledger()).end(zone);
      } else {
        events.tell(new FeedEvent.Received(apex));
      }
    }
  }

  public void replaced(Name apex) {
    registry.stirred.stir(apex);
    if (context.suffixes().local().everHad(apex)) {
      registry.claims.reviewSoon();
    }
    if (ceded.contains(apex)
        || (context.zone(apex) == null && context.suffixes().local().everHad(apex))) {
      vacated.add(apex);
    }
  }

  /** Removes the released zones that another island is now known to have. */
  void removeReleased() {
    ZoneRows.Marks released = registry.tenures.released;
    for (Name apex : registry.stirred.among(released.all())) {
      Zone zone = context.zone(apex);
      boolean outdated = context.suffixes().isOutdated(apex);
      if (zone != null && outdated && isSuperseded(apex)) {
        new OwnSerials(context.replica(), context.ledger()).end(zone);
        released.remove(apex);
      } else if (!outdated || isOurs(apex)) {
        released.remove(apex);
      }
    }
  }

  /**
   * Whether another island is known to have the zone: its new holder lists it, or the suffix has
   * come back with a version that another island keeps. Without papers, no keeper is known.
   */
  private boolean isSuperseded(Name apex) {
    if (isOurs(apex)) {
      Papers.Promise promise = registry.tenures.awaited().get(apex);
      return promise != null && !List.of(context.island(), Deed.NOBODY).contains(promise.keeper());
    }
    return listingHolder(apex) != null && !isUnchecked(apex);
  }

  private @Nullable Feed listingHolder(Name apex) {
    Feed feed = holdersFeed(apex);
    Listing listing = feed == null ? null : feed.catalog.get(apex);
    return feed != null
            && listing != null
            && !listing.hasMoved()
            && registry.claims.speaksFor(feed, apex)
        ? feed
        : null;
  }

  /**
   * Whether the holder has listed another version than our outdated copy before any papers could
   * refuse it. The copy then stays until its removal is forced.
   */
  public boolean isUnchecked(Name apex) {
    Feed holder = listingHolder(apex);
    Zone copy = context.zone(apex);
    if (holder == null || copy == null || !copy.whole()) {
      return false;
    }
    Resumptions told = holder.told.all();
    Deed deed = requireNonNull(registry.tenures.deeds().of(apex));
    long ours = Control.Version.checkOf(copy.head().digest());
    return Objects.equals(told.firstCopies().get(apex), Strand.sequenceWithoutPapers(deed))
        && !Objects.equals(told.strands().get(apex), ours);
  }

  private @Nullable Feed holdersFeed(Name apex) {
    String holder = registry.tenures.deeds().holder(apex);
    return holder == null ? null : registry.peek(holder);
  }

  /**
   * Gives the place of each ceded zone that has gone to the new origin's zone, if that is listed.
   */
  void finishEntry(Replicas replicas) {
    while (!vacated.isEmpty()) {
      Name apex = vacated.removeFirst();
      // The new origin's replica may have come in the same entry as the removal.
      Zone zone = context.zone(apex);
      if (zone != null && zone.info().origin().equals(context.island())) {
        continue;
      }
      if (ceded.remove(apex)) {
        registry.claims.replicaGone(apex);
      }
      Feed feed = holdersFeed(apex);
      Listing listing = feed == null || feed.own ? null : feed.catalog.get(apex);
      if (feed != null && listing != null) {
        replicas.place(registry.follow(feed.origin), listing);
        if (feed.wants(apex) && listing.shape().whole()) {
          feed.endSession(); // its opening declined the zone
        }
      }
    }
  }
}
