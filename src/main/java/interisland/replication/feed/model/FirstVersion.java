package interisland.replication.feed.model;

import interisland.dns.Name;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Stamp;
import interisland.zone.Zone;

/**
 * An own zone as it was listed, for its {@link interisland.replication.feed.state.Followers}. Each
 * node holds it in memory until the leader has stored a copy of it, since the zone may change
 * meanwhile.
 */
public record FirstVersion(Zone zone, Stamp changed, long confirmedAt) {
  /** Notes the zone's present version, if its followers need a copy of that. */
  public static void note(Feed own, Name apex) {
    Listing listing = own.catalog.get(apex);
    Zone zone = listing == null ? null : own.held(listing.id());
    if (listing != null
        && zone != null
        && !own.holdsBack(zone)
        && own.followers.first(apex) == zone.head().sequence()
        && own.copies.first(listing.id()) == null) {
      own.firstVersions.put(
          listing.id(),
          new FirstVersion(zone, own.lastChange(listing), listing.trueAt(own.heartbeat.time())));
    }
  }
}
