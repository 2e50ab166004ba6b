package interisland.replication.feed;

import interisland.dns.Name;
import interisland.origin.serial.RestoredSerials;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Claim;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Keeps the zones in step with the suffixes when a suffix changes hands. A replica goes as soon as
 * its origin has lost the suffix. An own zone is <em>ceded</em>: it stays until an operator removes
 * it, as it may hold changes that the new origin lacks. The state loop owns it.
 */
final class Moves {
  /**
   * Our own zones under a suffix that is no longer ours. This follows from the zones and their
   * claims.
   */
  final NavigableSet<Name> ceded = new TreeSet<>();

  /** The ceded zones that were replaced or removed in this log entry. */
  private final SortedSet<Name> vacated = new TreeSet<>();

  /** Whether the zones have the time from which the ceded ones age. */
  private boolean aging;

  private final Context context;
  private final Registry registry;
  private final FeedListener listener;

  Moves(Context context, Registry registry, FeedListener listener) {
    this.listener = listener;
    this.context = context;
    this.registry = registry;
    findCeded();
    aging = context.editor().snapshot().confirmedAt(ZoneInfo.CEDED_SOURCE) != 0;
  }

  private void findCeded() {
    Zones zones = context.editor().snapshot();
    ceded.clear();
    for (Zone zone : zones.all()) {
      if (zone.info().origin().equals(context.island()) && isDisowned(zones, zone)) {
        ceded.add(zone.apex());
      }
    }
  }

  private boolean isDisowned(Zones zones, Zone zone) {
    Claim claim = zones.claim(zone.apex());
    // There are no claims only while the island is being founded.
    return claim == null
        ? !registry.settings.claims.isEmpty()
        : !claim.island().equals(zone.info().origin());
  }

  /** After suffixes changed hands: zones that an origin lost go first, and then the gained come. */
  void reassign(Replicas replicas, Serving serving) {
    NavigableSet<Name> before = new TreeSet<>(ceded);
    findCeded();
    holdLapsed(before);
    for (boolean gaining : new boolean[] {false, true}) {
      for (Feed feed : registry.all()) {
        if (!feed.own
            && feed.catalog.all().stream()
                .anyMatch(listing -> isMisplaced(replicas, feed, listing, gaining))) {
          feed.endSession();
          replicas.placeAll(feed);
        }
      }
    }
    dropUnlisted(replicas);
    // A subscriber may have heard of the move first, and asked for a zone that we did not offer.
    for (Feed feed : registry.all()) {
      List<Listing> listings = feed.catalog.all();
      feed.served().stream()
          .filter(subscriber -> !subscriber.state.opening)
          .forEach(
              subscriber -> listings.forEach(listing -> serving.offer(feed, subscriber, listing)));
    }
    ageCeded();
    listener.suffixesMoved();
  }

  /** A restored island hears again of moves that its backup lacks. */
  private void holdLapsed(NavigableSet<Name> before) {
    for (Name apex : ceded) {
      long ordered = orderedAt(apex);
      if (!before.contains(apex)
          && ordered != 0
          && ordered <= registry.settings.restoredAt
          && RestoredSerials.of(context.replica(), apex).first() != null) {
        context.suffixes().outdated(apex);
      }
    }
  }

  /** All age from the earliest loss that is not settled yet, so none looks younger than it is. */
  private void ageCeded() {
    if (aging == ceded.isEmpty()) {
      aging = !aging;
      context.editor().setConfirmedAt(ZoneInfo.CEDED_SOURCE, aging ? cededAt() : 0);
    }
  }

  private long cededAt() {
    long earliest = context.replica().time();
    for (Name apex : ceded) {
      long ordered = orderedAt(apex);
      earliest = ordered == 0 ? earliest : Math.min(earliest, ordered);
    }
    return earliest;
  }

  /** The order that moved a zone changed our suffixes or its new owner's. 0 if it has no time. */
  private long orderedAt(Name apex) {
    String owner = registry.topology().owner(apex);
    return Math.max(
        context.directory().termsStatedAt(context.island()),
        owner == null ? 0 : context.directory().termsStatedAt(owner));
  }

  /** A reply can bring a partial replica before any list has named it. */
  private void dropUnlisted(Replicas replicas) {
    Zones zones = context.editor().snapshot();
    for (Zone zone : zones.all()) {
      Feed feed = registry.find(zone.info().origin());
      if (feed != null && !feed.own && isDisowned(zones, zone)) {
        replicas.remove(feed, zone.apex());
      }
    }
  }

  private boolean isMisplaced(Replicas replicas, Feed feed, Listing listing, boolean gaining) {
    boolean entitled = replicas.isEntitled(feed, listing.apex());
    Zone zone = context.zone(listing.apex());
    boolean present = zone != null && zone.info().origin().equals(feed.origin);
    return entitled == gaining
        && (entitled ? !present : present || feed.holdings.get(listing.id()) != null);
  }

  void replaced(Name apex) {
    if (ceded.contains(apex)) {
      vacated.add(apex);
    }
  }

  /**
   * Gives the place of each ceded zone that has gone to the new origin's zone, if that is listed.
   */
  void finishEntry(Replicas replicas) {
    while (!vacated.isEmpty()) {
      Name apex = vacated.removeFirst();
      String owner = registry.topology().owner(apex);
      // The new origin's replica may have come in the same entry as the removal.
      Zone zone = context.zone(apex);
      if (zone != null && zone.info().origin().equals(context.island())) {
        continue;
      }
      ceded.remove(apex);
      Feed feed = owner == null ? null : registry.find(owner);
      Listing listing = feed == null || feed.own ? null : feed.catalog.get(apex);
      if (feed != null && listing != null) {
        replicas.place(feed, listing);
        if (feed.wants(apex)) {
          feed.endSession();
        }
      }
    }
    ageCeded();
  }
}
