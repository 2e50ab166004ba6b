package interisland.replication.feed.registry;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.origin.zones.LocalPlaces;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Lets a local zone take a replica's place. The origin's list still has the zone, so {@link Moves}
 * brings the replica back once the local zone is removed.
 */
public record Covering(
    Context context,
    Supplier<Registry> registry,
    Replicas replicas,
    Consumer<List<ZonePattern>> hide)
    implements LocalPlaces {
  @Override
  public void requireFree(Name apex) {
    if (registry.get().tenures.awaited().containsKey(apex)) {
      throw conflict(apex, "has moved to this island, and must first be added or given up");
    }
    Zone zone = context.zone(apex);
    Feed feed = zone == null ? null : registry.get().peek(zone.info().origin());
    if (feed == null || feed.own) {
      return;
    }
    Listing listing = feed.catalog.get(apex);
    if (feed.forks.hasApex(apex)
        || (feed.forks.isWithdrawn(apex) && !feed.forks.isParked(apex))
        || feed.offer.epoch() > feed.epoch()
        || (listing != null && feed.forks.hasNumber(listing.id()))) {
      throw conflict(
          apex,
          "may have changes here that " + feed.origin + " has lost; see `interisland status`");
    }
    for (FeedSubscriber subscriber : feed.subscribers.values()) {
      if (subscriber.wants(apex)) {
        throw conflict(apex, "is passed on from here to " + subscriber.island);
      }
    }
    if (feed.incoming.isUnderWay()) {
      throw new Refusal(
          Refusal.Reason.UNAVAILABLE,
          "the zone list of " + feed.origin + " is being taken; try again");
    }
  }

  @Override
  public boolean mayReplaceReplica(Name apex) {
    return registry.get().tenures.mayReplaceReplica(apex);
  }

  @Override
  public void take(Name apex) {
    Zone zone = context.zone(apex);
    if (zone != null) {
      Feed feed = registry.get().follow(zone.info().origin());
      Listing listing = feed.catalog.get(apex);
      if (listing != null) {
        replicas.letGo(feed, listing);
      }
      replicas.remove(feed, apex);
      if (feed.wants(apex)) {
        feed.endSession(); // only an opening can tell the upstream not to send the zone
      }
    }
    context.suffixes().local().add(apex);
    registry.get().claims.reassignSoon(); // ends the replies and repairs under way for the replica
  }

  @Override
  public Runnable hiding(Name apex) {
    if (registry.get().isHidden(apex)) {
      return () -> {};
    }
    List<ZonePattern> added = List.of(new ZonePattern(apex));
    Registry.requireFewHidden(
        Stream.concat(registry.get().settings.hidden.stream(), added.stream()).toList());
    return () -> hide.accept(added);
  }

  private static Refusal conflict(Name apex, String cause) {
    return new Refusal(
        Refusal.Reason.CONFLICT, "no local zone can cover " + apex + ", which " + cause);
  }
}
