package interisland.replication.feed;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Party;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedTopology;
import interisland.replication.feed.model.Ways;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.subscribe.Bypass;
import interisland.replication.feed.subscribe.FetchedHeads;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Lineage;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Ways} from the feeds' state. The state loop owns it. */
record FeedWays(Context context, Supplier<Registry> registry) implements Ways {
  /** Joining a hub is ordinary work, and keeping more names in one command would hold it up. */
  private static final int MAX_KEPT_NAMES = 50_000;

  /** A detour concerns only the feed, so the planned hub still counts during one. */
  @Override
  public String upstream(String origin) {
    FeedTopology topology = registry.get().topology();
    Feed feed = feed(origin);
    String present = feed == null || feed.session.isOnDetour() ? null : feed.session.upstream();
    String next =
        present != null || !topology.isIsland(origin) ? present : topology.upstream(origin);
    return next != null && topology.isIsland(next) && topology.isIsland(origin) ? next : origin;
  }

  @Override
  public boolean isAuthority(String island) {
    Party party = registry.get().topology().party(island);
    return party != null && party.authority();
  }

  @Override
  public boolean hasWayRound(String origin, String hub) {
    return new Bypass(context).hasWayRound(origin, hub, context.replica().clock().now(), false);
  }

  @Override
  public boolean isSettled(String origin) {
    Feed feed = feed(origin);
    return registry.get().topology().isIsland(origin)
        && !context.suffixes().barsReplicasOf(origin)
        && (feed == null
            ? registry.get().settings.restoredAt == 0
            : feed.forks.numbers().isEmpty()
                && feed.forks.apexes().isEmpty()
                && !(feed.offer.exists() && feed.offer.epoch() > feed.epoch())
                && !feed.isChangingEpoch()
                && !feed.recovery.isUnconfirmed());
  }

  @Override
  public long restoredAt(String origin) {
    Feed feed = feed(origin);
    return feed == null ? registry.get().settings.restoredAt : feed.recovery.restoredAt();
  }

  @Override
  public long epoch(String origin) {
    Feed feed = feed(origin);
    return feed == null || !feed.listed() ? -1 : feed.epoch();
  }

  @Override
  public long heartbeatAgeMs(String origin) {
    Feed feed = feed(origin);
    return feed == null ? Long.MAX_VALUE : feed.heartbeat.madeAfter().ageMs(context.replica());
  }

  @Override
  public long heartbeatUnderCaveats(String origin) {
    Feed feed = feed(origin);
    return feed == null || feed.caveats.isEmpty() ? 0 : 1 + feed.heartbeat.signed().number();
  }

  @Override
  public boolean isCovered(String origin) {
    FeedTopology topology = registry.get().topology();
    return context.suffixes().local().all().map(topology::owner).anyMatch(origin::equals);
  }

  @Override
  public List<Name> subscribedInPart() {
    return registry.get().settings.patterns.stream()
        .map(ZonePattern::name)
        .filter(apex -> !apex.isWildcard() && isListedInPart(apex))
        .toList();
  }

  private boolean isListedInPart(Name apex) {
    String origin = registry.get().topology().owner(apex);
    Feed feed = origin == null ? null : feed(origin);
    Listing listing = feed == null || feed.own ? null : feed.catalog.get(apex);
    return listing != null && !listing.shape().whole();
  }

  @Override
  public Lineage lineage(Zone replica) {
    String origin = replica.info().origin();
    Lineage shown = registry.get().lineages.get(origin, replica.apex(), replica.head().epoch());
    Feed feed = feed(origin);
    Listing listing = feed == null || !replica.whole() ? null : feed.catalog.get(replica.apex());
    return feed == null || listing == null || feed.epoch() != replica.head().epoch()
        ? shown
        : new Lineage(
            feed.epoch(), feed.timeline.additionOf(listing.id()).run(), feed.lastChange(listing));
  }

  @Override
  public void keepUntilCompared(Zone replica) {
    Feed feed = registry.get().take(replica.info().origin());
    Listing listing = feed == null ? null : feed.catalog.get(replica.apex());
    if (feed != null
        && listing != null
        && listing.shape().whole()
        && replica.head().epoch() == feed.epoch()
        && replica.head().chain().length > 0) {
      FetchedHeads.awaitComparison(context, feed, listing, replica.size() <= MAX_KEPT_NAMES);
    }
  }

  private @Nullable Feed feed(String origin) {
    return registry.get().peek(origin);
  }
}
