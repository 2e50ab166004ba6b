package interisland.node.admin;

import interisland.dtn.stream.StreamTransport;
import interisland.dtn.stream.Transport;
import interisland.federation.Party;
import interisland.federation.plan.Plan;
import interisland.node.gateway.Island;
import interisland.replication.feed.FeedStatus;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A site as its headquarters sees it. A site is an island whose only neighbour is this one, and
 * which is no authority. Times are mission milliseconds.
 *
 * @param heardAt when its last message came, or 0
 * @param behindSince since when it has lacked changes without confirming any, or has been out of
 *     reach for longer than a staleness bound; null if neither
 * @param backlogBytes the history that is kept for it, before compression
 * @param monthBytes bundle bytes both ways in this calendar month, by UTC
 */
public record SiteStatus(
    String site,
    boolean silent,
    long heardAt,
    @Nullable Long behindSince,
    long backlogBytes,
    long monthBytes) {
  /** For so long, a reply that a site has not acknowledged is taken to be on its way. */
  private static final long REPLY_GRACE_MS = 30_000;

  private static final Comparator<SiteStatus> WORST_FIRST =
      Comparator.comparingLong(
              (SiteStatus each) -> Objects.requireNonNullElse(each.behindSince, Long.MAX_VALUE))
          .thenComparing(each -> !each.silent)
          .thenComparing(SiteStatus::site);

  /** All sites, those that have been behind longest first. Call it on the state loop. */
  public static List<SiteStatus> of(Island island, FeedStatus feeds) {
    Plan plan = island.directory().routes().plan();
    String self = island.state().island();
    StreamTransport transport = island.transport();
    Map<String, Long> bytes = transport.bytesThisMonth();
    Map<String, List<FeedStatus.Downstream>> taken =
        feeds.subscribers().stream().collect(Collectors.groupingBy(FeedStatus.Downstream::island));
    Zones zones = island.state().zones().snapshot();
    long ownBoundMs =
        shortestBoundMs(zones.all().stream().filter(zone -> zone.info().origin().equals(self)))
            .orElse(Long.MAX_VALUE);
    List<SiteStatus> sites = new ArrayList<>();
    for (Party party : island.directory().federation().parties()) {
      String name = party.name();
      if (party.kind() == Party.Kind.ISLAND && !party.authority() && plan.isLeafOf(name, self)) {
        List<FeedStatus.Downstream> its = taken.getOrDefault(name, List.of());
        Stream<Zone> whole =
            its.stream()
                .flatMap(each -> each.zones().stream())
                .flatMap(each -> Stream.ofNullable(zones.get(each.zone())));
        long boundMs = shortestBoundMs(whole).orElse(ownBoundMs);
        sites.add(
            new SiteStatus(
                name,
                transport.silent().contains(name),
                transport.heardAt(name),
                Stream.concat(
                        its.stream().flatMap(each -> Stream.ofNullable(each.behindSince())),
                        Stream.concat(otherLags(island, name), staleSince(island, name, boundMs)))
                    .min(Long::compare)
                    .orElse(null),
                its.stream().mapToLong(FeedStatus.Downstream::backlogBytes).sum(),
                bytes.getOrDefault(name, 0L)));
      }
    }
    sites.sort(WORST_FIRST);
    return sites;
  }

  private static Optional<Long> shortestBoundMs(Stream<Zone> zones) {
    return zones.map(zone -> zone.info().staleAfterMs()).min(Long::compare);
  }

  /**
   * A site that is out of reach lacks heartbeats, so its zones go stale though none has changed.
   */
  private static Stream<Long> staleSince(Island island, String site, long boundMs) {
    long now = island.state().clock().now();
    long heardAt = island.transport().heardAt(site);
    boolean isOutOfReach =
        island.transport().silent().contains(site)
            || island
                .directory()
                .routes()
                .plan()
                .current(island.state().island(), site, now)
                .isEmpty();
    return isOutOfReach && heardAt > 0 && now - heardAt > boundMs
        ? Stream.of(heardAt + boundMs)
        : Stream.empty();
  }

  /**
   * Since when a site has lacked what no feed shows. A restore or a dismissal forgets its feeds
   * until it is heard. Changes to its fetched names are dated by its last message.
   */
  private static Stream<Long> otherLags(Island island, String site) {
    StreamTransport transport = island.transport();
    long heardAt = transport.heardAt(site);
    boolean lacksNames =
        island.partials().owesChanges(site)
            || transport.unacknowledgedSince(site, Transport.Channel.REPLY).stream()
                .anyMatch(
                    since ->
                        transport.silent().contains(site)
                            || island.state().clock().now() - since > REPLY_GRACE_MS);
    long restoredAt = heardAt == 0 ? 0 : island.state().epoch();
    return Stream.concat(
        Stream.of(restoredAt, island.feeds().dismissedAt(site)).filter(time -> heardAt < time),
        Stream.of(heardAt).filter(_ -> lacksNames));
  }
}
