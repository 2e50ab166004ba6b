package interisland.replication.partial.ask;

import interisland.base.codec.ByteReader;
import interisland.base.store.StoredQueue;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.ReplySection;
import interisland.replication.partial.wire.ReplySection.Item;
import interisland.replication.partial.wire.ZoneLists;
import interisland.replication.partial.wire.ZoneQueues;
import interisland.zone.Claim;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Ends all that is kept for a partial replica, once its zone is no longer its origin's here.
 * Invariant: a zone's staged sections are the latest that its origin sent, with none left out, so a
 * zone that comes back shows nothing from before. It acts on the state loop.
 */
record Leftovers(
    StateContext replica,
    ZoneLists lists,
    Holdings holdings,
    ReplicaDrafts drafts,
    Repairs repairs,
    PartialListener listener) {
  private static final List<PartialTable> BY_ORIGIN_AND_APEX =
      List.of(
          PartialTable.STAGED,
          PartialTable.REPAIRS,
          PartialTable.AHEAD,
          PartialTable.LAST_SEALS,
          PartialTable.OVERTAKEN);

  /** Whether what an origin says of this zone may be taken. */
  static boolean speaksFor(Origin origin, Zones zones, Name apex) {
    Claim claim = zones.claim(apex);
    Zone zone = zones.get(apex);
    return claim != null
        && claim.island().equals(origin.island)
        && (zone == null ? !claim.awaited() : zone.info().origin().equals(origin.island));
  }

  /** Ends what was under way from an origin for a zone. Tickets then ask for its names anew. */
  void end(Origin origin, Name apex) {
    StoredQueue staged = origin.staged(apex);
    while (!staged.isEmpty()) {
      for (Item item : ReplySection.read(new ByteReader(staged.take())).items()) {
        origin.voidLateReplies(item.name());
        if (item.asked()) {
          origin.settle(item.name());
          listener.arrived(item.name(), Arrival.OTHER);
        }
      }
    }
    drafts.remove(origin, apex);
    repairs.forget(origin, apex);
    replica.store().delete(origin.aheadKey(apex));
    replica.store().delete(origin.lastSealKey(apex));
  }

  /** Ends the zones that an origin has lost. */
  void endLost(Origin origin) {
    underWay(origin).stream()
        .filter(apex -> !speaksFor(origin, replica.zones().snapshot(), apex))
        .forEach(apex -> end(origin, apex));
  }

  /** Follows the new holders of zones that had held names, so that they are asked for those. */
  void followHeirs() {
    Zones zones = replica.zones().snapshot();
    for (Name apex : apexes(Holdings.PREFIX)) {
      Claim claim = zones.get(apex) == null ? zones.claim(apex) : null;
      if (claim != null) {
        lists.follow(claim.island());
      }
      if (claim != null && claim.awaited()) {
        lists.inquire(claim.suffixToSettle(apex));
      }
    }
  }

  /**
   * Follows up a zone that came, went or was emptied. The list of its held names stays, so that its
   * next origin is asked for them, unless that is this island.
   */
  void zoneChanged(Name apex) {
    Zone zone = replica.zones().snapshot().get(apex);
    boolean own = zone != null && zone.info().origin().equals(replica.island());
    if (own || !hasNames(apex)) {
      drafts.forgetDigest(apex);
    }
    if (zone != null && own) {
      holdings.removeUnless(apex, name -> !zone.whole() && zone.verdict(name) != null);
    }
  }

  private boolean hasNames(Name apex) {
    Zone zone = replica.zones().snapshot().get(apex);
    return zone != null && !zone.whole() && zone.size() > 0;
  }

  private SortedSet<Name> underWay(Origin origin) {
    SortedSet<Name> apexes = new TreeSet<>();
    BY_ORIGIN_AND_APEX.forEach(table -> apexes.addAll(apexes(table.key(origin.island).toBytes())));
    return apexes;
  }

  private SortedSet<Name> apexes(byte[] prefix) {
    return ZoneQueues.apexesAfter(replica.store(), prefix);
  }
}
