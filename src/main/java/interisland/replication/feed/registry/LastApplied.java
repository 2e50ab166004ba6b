package interisland.replication.feed.registry;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.Cbor;
import interisland.base.store.Page;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.federation.Title;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.ListedAt;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the last version that this island applied of each zone that it subscribes to, from when
 * the replica leaves its listing until a copy takes its place. No timer and no list ends that, so
 * {@link interisland.replication.feed.subscribe.SkipGuard} sees every gap. It runs only while a
 * command is applied.
 */
public record LastApplied(Context context, Registry registry) {
  /**
   * A version, and the listing under which the replica last took a copy.
   *
   * @param listed {@link ListedAt#UNKNOWN} if the replica left it under release 0.7
   * @param newestAt the last time at which the replica is known to have had its origin's newest
   *     version
   * @param waivedAt when an order last allowed a gap, or {@link #NEVER}
   */
  public record Mark(
      String origin, ListedAt listed, int serial, byte[] digest, long newestAt, long waivedAt) {
    /** An order that the replica has caught up with has left no gap, and allows no later one. */
    public boolean isWaived() {
      return waivedAt >= newestAt;
    }
  }

  private static final long NEVER = -1;

  /** The mark of a zone that this island subscribes to, be its replica here or not. */
  public @Nullable Mark of(Name apex) {
    if (!ZonePattern.anyMatches(registry.settings.patterns, apex)) {
      return null;
    }
    Mark stored = stored(apex);
    Zone zone = context.zone(apex);
    Feed feed = zone == null || !zone.whole() ? null : registry.peek(zone.info().origin());
    if (zone == null || feed == null || feed.own) {
      return stored;
    }
    int serial = Serials.of(requireNonNull(zone.soa()));
    byte[] digest = zone.head().digest();
    long newestAt = context.editor().snapshot().confirmedAt(zone);
    if (stored == null) {
      ListedAt listed = hasLeftListing(feed, apex) ? ListedAt.UNKNOWN : present(feed, apex);
      return new Mark(feed.origin, listed, serial, digest, newestAt, NEVER);
    }
    newestAt = isFollowed(feed, apex) ? Math.max(newestAt, stored.newestAt) : stored.newestAt;
    return new Mark(stored.origin, stored.listed, serial, digest, newestAt, stored.waivedAt);
  }

  private static boolean isFollowed(Feed feed, Name apex) {
    Listing listing = feed.catalog.get(apex);
    return listing != null
        && feed.holdings.get(listing.id()) != null
        && !feed.forks.hasNumber(listing.id());
  }

  /** Whether the zone has a newer listing than its replica. Release 0.7 stored no mark then. */
  private static boolean hasLeftListing(Feed feed, Name apex) {
    Listing listing = feed.catalog.get(apex);
    return listing != null
        && feed.holdings.get(listing.id()) == null
        && !feed.forks.isCarried(apex);
  }

  /** The place of the zone in an origin's list as it is now. */
  public ListedAt present(Feed feed, Name apex) {
    Deed deed = registry.tenures.deeds().of(apex);
    Listing listing = feed.catalog.get(apex);
    return new ListedAt(
        deed != null && deed.holder().equals(feed.origin) ? deed.since() : 0,
        feed.epoch(),
        listing == null ? 0 : listing.id());
  }

  /** Call it before a whole replica leaves its listing or its deed, or is dropped. */
  void note(Name apex) {
    Zone zone = context.zone(apex);
    Mark mark = zone != null && zone.whole() ? of(apex) : null;
    if (mark != null) {
      put(apex, mark);
    }
  }

  /** Call it before other deeds take the place of those that the zones are in step with. */
  void beforeDeeds(Deeds next) {
    Deeds deeds = registry.tenures.deeds();
    context.editor().snapshot().all().stream()
        .filter(
            zone -> zone.whole() && !Objects.equals(deeds.of(zone.apex()), next.of(zone.apex())))
        .forEach(zone -> note(zone.apex()));
  }

  /** The zone has a new replica or is this island's own, or its origin has ended it. */
  public void forget(Name apex) {
    if (stored(apex) != null) {
      context.store().delete(key(apex));
    }
  }

  /** Call it after an order to unsubscribe. */
  public void forgetUnwanted() {
    apexes().stream().filter(apex -> of(apex) == null).forEach(this::forget);
  }

  /** An order allows a gap in this zone. Returns whether a copy of it had been refused. */
  public boolean waive(Name apex) {
    Mark mark = of(apex);
    if (mark != null) {
      // The clock may be behind the replica, as after a restore.
      long now = Math.max(context.replica().time(), mark.newestAt);
      put(apex, new Mark(mark.origin, mark.listed, mark.serial, mark.digest, mark.newestAt, now));
    }
    return askAgain(apex);
  }

  /** An order allows a gap in each zone that the chosen islands have, or may have had. */
  public void waiveAll(Predicate<String> chosen) {
    NavigableSet<Name> apexes = apexes();
    context.editor().snapshot().all().stream()
        .filter(Zone::whole)
        .map(Zone::apex)
        .forEach(apexes::add);
    apexes.stream().filter(apex -> holders(apex).anyMatch(chosen)).forEach(this::waive);
  }

  /** This island was dismissed from the origin's feed. A deed to that origin may be on its way. */
  public void dismissed(String origin) {
    waiveAll(origin::equals);
    registry.settings.dismissedFrom.merge(origin, context.replica().time(), Math::max);
  }

  /**
   * Whether the zone has moved since its mark, by way of an island that has dismissed this one
   * since.
   */
  public boolean mayHaveMissedDismissal(Name apex, Mark mark) {
    return holders(apex)
        .filter(island -> !island.equals(mark.origin))
        .anyMatch(
            island -> registry.settings.dismissedFrom.getOrDefault(island, NEVER) >= mark.newestAt);
  }

  /** The islands that may have had transactions which follow the zone's mark. */
  public Stream<String> holders(Name apex) {
    Mark mark = of(apex);
    Deed deed = registry.tenures.deeds().of(apex);
    if (mark == null || deed == null || deed.since() == mark.listed.since()) {
      return mark == null ? Stream.empty() : Stream.of(mark.origin);
    }
    Title title = registry.topology().federation.title(deed.suffix());
    return Stream.concat(
            Stream.of(mark.origin, deed.giver(), deed.holder()),
            title == null ? Stream.empty() : title.islands().stream())
        .filter(island -> !island.equals(Deed.NOBODY));
  }

  /** Asks once more for a copy that was refused, and returns whether there was one. */
  public boolean askAgain(Name apex) {
    Zone zone = context.zone(apex);
    Feed feed = zone == null ? null : registry.take(zone.info().origin());
    Listing listing = feed == null ? null : feed.catalog.get(apex);
    if (feed == null || listing == null || !feed.gaps.endRefusal(listing.id())) {
      return false;
    }
    feed.endSession(); // its opening declined the copy
    return true;
  }

  private NavigableSet<Name> apexes() {
    NavigableSet<Name> apexes = new TreeSet<>();
    byte[] table = FeedTable.LAST_APPLIED.key().toBytes();
    Page.walk(context.store(), table, row -> apexes.add(Name.fromWire(row.key(), table.length)));
    return apexes;
  }

  private @Nullable Mark stored(Name apex) {
    byte[] row = context.store().get(key(apex));
    return row == null ? null : Cbor.decode(row, Mark.class);
  }

  private void put(Name apex, Mark mark) {
    context.store().put(key(apex), Cbor.encode(mark));
  }

  private static byte[] key(Name apex) {
    return FeedTable.LAST_APPLIED.key().raw(apex.wire()).toBytes();
  }
}
