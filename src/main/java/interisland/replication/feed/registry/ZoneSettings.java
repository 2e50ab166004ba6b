package interisland.replication.feed.registry;

import com.fasterxml.jackson.annotation.JsonFormat;
import interisland.dns.Name;
import interisland.origin.serial.SerialGuard;
import interisland.origin.zones.LastUpdates;
import interisland.origin.zones.OwnZones;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;

/**
 * What an operator has set for a zone. It goes with the zone when that moves.
 *
 * @param filesHaveAll whether the version that moves has no update which its files lack
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record ZoneSettings(
    Name apex, long staleAfterMs, boolean refusesUpdates, boolean filesHaveAll) {
  public static ZoneSettings of(Context context, Zone zone) {
    LastUpdates updates = new LastUpdates(context.store());
    boolean refuses = zone.whole() && updates.refusesUpdates(zone.apex());
    return new ZoneSettings(
        zone.apex(),
        zone.info().staleAfterMs(),
        refuses,
        refuses && updates.of(zone).lastUpdate() == null);
  }

  public boolean differFromUsual() {
    return refusesUpdates || staleAfterMs != OwnZones.USUAL_STALE_AFTER_MS;
  }

  /** Has the zone refuse updates, if it did so at its last island. */
  void applyRefusal(Context context, Zone zone, Papers.Promise promise) {
    if (refusesUpdates && SerialGuard.isNumberedBy(context.island(), zone)) {
      new LastUpdates(context.store())
          .inheritRefusal(zone, filesHaveAll && promise.matches(zone.head().digest()));
    }
  }

  /** For a zone that was here before its papers. A bound that was chosen here stays. */
  public void applyLate(Context context, Feed own, Zone zone, Papers.Promise promise) {
    applyRefusal(context, zone, promise);
    ZoneInfo info = zone.info();
    if (info.staleAfterMs() == OwnZones.USUAL_STALE_AFTER_MS
        && SerialGuard.isNumberedBy(context.island(), zone)) {
      context.editor().setInfo(apex, new ZoneInfo(info.origin(), staleAfterMs, info.confirmedAt()));
      Listing listing = own.catalog.get(apex);
      if (listing != null && !listing.hasMoved()) {
        own.ownList.outdate(listing.id());
      }
    }
  }

  public boolean hasValidBound() {
    return staleAfterMs >= OwnZones.MIN_STALE_AFTER_MS
        && staleAfterMs <= OwnZones.MAX_STALE_AFTER_MS;
  }
}
