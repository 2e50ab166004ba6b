package interisland.replication.feed;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import interisland.base.health.Refusal;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.replication.feed.AdoptionLoss.Item;
import interisland.replication.feed.model.Carryover;
import interisland.replication.feed.model.Discards;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import interisland.zone.journal.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Works out which replicas an adoption would take anything from, as they are now. */
final class Adoption {
  private static final int HASH_BYTES = 16;

  private final Context context;
  private final Feed feed;
  private final List<Item> items = new ArrayList<>();
  private int intact;

  /** Refuses unless the feed has something to adopt. */
  Adoption(Context context, @Nullable Feed feed, String origin) {
    if (feed == null
        || (!feed.offer.exists() && !feed.isForked() && feed.replacedNames.forked().isEmpty())) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "no new epoch or forked history of " + origin + " has been seen here");
    }
    this.context = context;
    this.feed = feed;
    Set<Long> unoffered = new HashSet<>(feed.offer.missingZones());
    for (Listing listing : feed.catalog.all()) {
      weigh(context.zone(listing.apex()), listing, unoffered.contains(listing.id()));
    }
    // A fork outlives its listing, and a reply can bring names before any list has their zone.
    context.editor().snapshot().all().stream()
        .filter(
            zone -> zone.info().origin().equals(origin) && feed.catalog.get(zone.apex()) == null)
        .sorted(Comparator.comparing(Zone::apex))
        .forEach(zone -> weigh(zone, null, feed.forks.hasApex(zone.apex())));
    items.sort(
        Comparator.comparing((Item item) -> !item.removed()).thenComparing(item -> !item.whole()));
  }

  private void weigh(@Nullable Zone zone, @Nullable Listing listing, boolean removed) {
    Rr soa = zone == null ? null : zone.soa();
    if (zone == null || soa == null || !zone.info().origin().equals(feed.origin)) {
      return;
    }
    boolean forked =
        (feed.forks.hasApex(zone.apex()) && !feed.forks.draining().contains(zone.apex()))
            || (listing != null && feed.forks.hasNumber(listing.id()));
    if (!forked && (!feed.offer.exists() || feed.forks.isParked(zone.apex()))) {
      return;
    }
    Long kept =
        forked || removed || listing == null || feed.held(listing.id()) == null
            ? null
            : Carryover.of(context, feed, listing.id(), zone);
    if (kept != null && kept >= zone.head().sequence()) {
      intact++;
    } else {
      Long lost = kept == null ? null : zone.head().sequence() - kept;
      items.add(new Item(zone.apex(), serial(soa), zone.size(), zone.whole(), removed, lost, null));
    }
  }

  AdoptionLoss loss() {
    int removed = (int) items.stream().filter(Item::removed).count();
    List<Item> shown =
        items.stream().limit(FeedStatus.MAX_ZONES_SHOWN).map(this::withKeptSerial).toList();
    return new AdoptionLoss(feed.origin, removed, items.size() - removed, intact, shown, hash());
  }

  /** Refuses if the loss is no longer the one that was listed with this hash. */
  void requireAsListed(String listed) {
    if (!listed.equals(hash())) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "nothing was adopted, because what %s offers, or what would be lost, has changed since it was listed; list it again"
              .formatted(feed.origin));
    }
  }

  /** Puts each replica that may lose anything among the {@link Discards}. Only in a command. */
  void keepReplicas() {
    Discards discards = new Discards(context.replica());
    items.forEach(item -> discards.keep(requireNonNull(context.zone(item.zone()))));
  }

  /** It leaves out serials and counts of names, which move on while the loss stays the same. */
  private String hash() {
    ByteWriter out = new ByteWriter().u64(feed.offer.epoch());
    for (Item item : items) {
      out.sized(item.zone().wire()).u8(item.whole() ? 1 : 0).u8(item.removed() ? 1 : 0);
      out.u64(Objects.requireNonNullElse(item.lostTransactions(), -1L));
    }
    return HexFormat.of().formatHex(Sha256.of(out.toBytes()), 0, HASH_BYTES);
  }

  private Item withKeptSerial(Item item) {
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
