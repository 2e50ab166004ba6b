package interisland.replication.feed;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.replication.feed.model.Carryover;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import interisland.zone.journal.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What this island holds of an origin, and would give up by adopting its new epoch or its side of a
 * fork.
 *
 * @param removed how many zones the new epoch does not have
 * @param replaced how many zones have changes that would be lost, or may have
 * @param intact how many zones the new epoch carries on with all that is held here
 * @param zones some of the removed and the replaced: the removed first, and then the whole ones
 */
public record AdoptionLoss(String origin, int removed, int replaced, int intact, List<Item> zones) {
  /**
   * One zone as it is held.
   *
   * @param lostTransactions how many of its latest transactions the origin lacks; null if unknown
   * @param keptSerial the serial before those transactions, if they are still in the history here
   */
  public record Item(
      Name zone,
      long serial,
      long names,
      boolean whole,
      boolean removed,
      @Nullable Long lostTransactions,
      @Nullable Long keptSerial) {}

  static AdoptionLoss of(Context context, Feed feed) {
    boolean newEpoch = feed.offer.exists();
    Set<Long> unoffered = new HashSet<>(newEpoch ? feed.offer.missingZones() : List.of());
    List<Item> items = new ArrayList<>();
    int intact = 0;
    for (Listing listing : feed.catalog.all()) {
      Zone zone = context.zone(listing.apex());
      Rr soa = zone == null ? null : zone.soa();
      boolean forked = feed.forks.hasNumber(listing.id()) || feed.forks.hasApex(listing.apex());
      if (zone == null
          || soa == null
          || !zone.info().origin().equals(feed.origin)
          || !(newEpoch || forked)) {
        continue;
      }
      boolean removed = unoffered.contains(listing.id());
      Long kept =
          forked || removed || feed.held(listing.id()) == null
              ? null
              : Carryover.of(context, feed, listing.id(), zone);
      if (kept != null && kept >= zone.head().sequence()) {
        intact++;
      } else {
        items.add(
            new Item(
                zone.apex(),
                serial(soa),
                zone.size(),
                zone.whole(),
                removed,
                kept == null ? null : zone.head().sequence() - kept,
                null));
      }
    }
    for (Name apex : feed.forks.apexes()) {
      if (feed.keepsUnlisted(apex)) {
        Zone zone = requireNonNull(context.zone(apex));
        items.add(
            new Item(
                apex,
                serial(requireNonNull(zone.soa())),
                zone.size(),
                zone.whole(),
                true,
                null,
                null));
      }
    }
    items.sort(
        Comparator.comparing((Item item) -> !item.removed()).thenComparing(item -> !item.whole()));
    int removed = (int) items.stream().filter(Item::removed).count();
    List<Item> shown =
        items.stream()
            .limit(FeedStatus.MAX_ZONES_SHOWN)
            .map(item -> withKeptSerial(context, item))
            .toList();
    return new AdoptionLoss(feed.origin, removed, items.size() - removed, intact, shown);
  }

  private static Item withKeptSerial(Context context, Item item) {
    Long lost = item.lostTransactions();
    long head = requireNonNull(context.zone(item.zone())).head().sequence();
    List<Step> steps =
        lost == null ? List.of() : context.ledger().history(item.zone(), head - lost, 1);
    return steps.isEmpty()
        ? item
        : new Item(
            item.zone(),
            item.serial(),
            item.names(),
            true,
            false,
            lost,
            serial(steps.getFirst().soaBefore()));
  }

  private static long serial(Rr soa) {
    return Integer.toUnsignedLong(Serials.of(soa));
  }
}
