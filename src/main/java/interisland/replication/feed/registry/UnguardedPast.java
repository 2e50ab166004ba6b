package interisland.replication.feed.registry;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Deed;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedTopology;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.ListedAt;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Makes up, once, for what release 0.7 did not record or send for the guard against skips. It runs
 * only while a command is applied.
 */
record UnguardedPast(Context context, Registry registry) {
  void settle() {
    if (!registry.settings.guardsSkips) {
      registry.settings.guardsSkips = true;
      followedZones().forEach(this::doubtBreak);
      followedZones().forEach(this::findStart);
      registry.topology().federation.islands().forEach(this::tellIfDismissed);
    }
  }

  private Stream<Name> followedZones() {
    return Stream.concat(
            registry.takeOwn().followers.zones().stream(),
            registry.tenures.addedAs.all().keySet().stream())
        .filter(apex -> !registry.isHidden(apex));
  }

  /** A zone with no row would pass for one that an order has listed. */
  private void doubtBreak(Name apex) {
    if (registry.tenures.breaks.inherited(apex) == null) {
      registry.tenures.breaks.inherit(apex, ListedAt.UNKNOWN);
    }
  }

  /** Has the followers of a zone that has changed under a closed suffix start before that. */
  private void findStart(Name apex) {
    Tenures tenures = registry.tenures;
    Zone zone = context.zone(apex);
    Listing listing = registry.takeOwn().catalog.get(apex);
    if (zone == null
        || !zone.whole()
        || !tenures.isCurrent(zone)
        || !tenures.mayHaveFollowers(apex)
        || (listing != null && !listing.hasMoved())
        || mayHaveBeenHidden(apex)) {
      return;
    }
    OptionalLong first = firstSequence(apex);
    if (first.isPresent() && first.getAsLong() < zone.head().sequence()) {
      // When that version was the newest is not known, so it counts as stale.
      long time = Math.min(0, UnopenedZones.timeOf(context, zone));
      tenures.unopened.add(apex, context.ledger().headAt(apex, first.getAsLong()), time);
    }
  }

  /** The history of such a zone may have what its operator took out. */
  private boolean mayHaveBeenHidden(Name apex) {
    Deed deed = requireNonNull(registry.tenures.deeds().of(apex));
    return registry.settings.published.entrySet().stream()
        .anyMatch(
            each -> each.getValue() >= deed.since() && ZonePattern.of(each.getKey()).matches(apex));
  }

  /** Where the zone came here, if its history still reaches that far. */
  private OptionalLong firstSequence(Name apex) {
    if (registry.tenures.isAheadOfPapers(apex)) {
      return OptionalLong.of(registry.tenures.addedAt(apex));
    }
    Integer given = registry.takeOwn().followers.giversSerial(apex);
    OptionalLong same =
        given == null ? OptionalLong.empty() : context.ledger().sequenceOf(apex, given);
    // A restored island begins a new history, at a later serial.
    return same.isPresent() || given == null
        ? same
        : OptionalLong.of(context.ledger().oldestSequence(apex));
  }

  /** A dismissal's row does not name its feeds, so all count that the island has yet to rejoin. */
  private void tellIfDismissed(String island) {
    if (new EndedSessions(context, registry).dismissedAt(island) == 0) {
      return;
    }
    FeedTopology topology = registry.topology();
    for (Feed feed : registry.feeds().values()) {
      if (!feed.subscribers.containsKey(island)
          && !island.equals(feed.origin)
          && (feed.own || topology.upstream(feed.origin, island).equals(context.island()))) {
        Stream.concat(Stream.of(island), topology.behind(feed.origin, island).stream())
            .forEach(
                each -> context.send(each, new Control(feed.origin, 0, new Control.Dismissed())));
      }
    }
  }
}
