package interisland.node;

import interisland.base.health.Health;
import interisland.base.health.Refusal;
import interisland.cluster.log.ClusterStatus;
import interisland.cluster.log.ReplicatedLog;
import interisland.dtn.stream.TransportStatus;
import interisland.node.admin.HealthWatch;
import interisland.node.admin.LinkHealth;
import interisland.node.admin.SiteStatus;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Island;
import interisland.replication.feed.FeedStatus;
import interisland.serve.dns.Counters;
import interisland.serve.http.Call;
import interisland.serve.http.Metrics;
import interisland.serve.http.StatusRoutes;
import interisland.zone.ZoneTables;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.xbill.DNS.Rcode;

/** What a gateway's log, DNS port, links and feeds add to its status and its metrics. */
final class NodeReport implements StatusRoutes.Extras {
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private record Traffic(
      FeedStatus feeds, List<SiteStatus> sites, TransportStatus post, long backupAgeMs) {}

  private final Gateway gateway;
  private final HealthWatch watch;

  NodeReport(Gateway gateway, HealthWatch watch) {
    this.gateway = gateway;
    this.watch = watch;
  }

  @Override
  public Health health() {
    return watch.health();
  }

  @Override
  public void requireDuty() {
    watch.duty().require();
  }

  @Override
  public Map<String, ?> status(boolean operator) {
    Map<String, Object> parts = new LinkedHashMap<>();
    if (operator) {
      Counters counters = gateway.answerer().counters();
      long now = gateway.island().state().loop().nanos();
      parts.put(
          "busiest",
          new TreeMap<>(
              Map.of(
                  "requesters",
                  counters.requesters.top(now),
                  "missed_names",
                  counters.missed.top(now))));
    }
    parts.put("cluster", gateway.cluster().status());
    traffic()
        .ifPresent(
            traffic -> {
              parts.put("feeds", traffic.feeds());
              parts.put("post", traffic.post());
              parts.put("sites", traffic.sites());
            });
    return parts;
  }

  @Override
  public void metrics(Metrics metrics) {
    Counters counters = gateway.answerer().counters();
    for (int rcode = 0; rcode < Counters.RCODES; rcode++) {
      if (rcode <= Rcode.REFUSED || counters.replies(rcode) > 0) {
        metrics.counter(
            "dns_responses",
            "Replies to lookups by response code.",
            counters.replies(rcode),
            "rcode",
            Rcode.string(rcode));
      }
    }
    metrics.histogram("dns_lookup_duration", "UDP queries, from being read.", counters.lookups);
    metrics.histogram("dns_ticket_duration", "Misses, until their tickets.", counters.tickets);
    metrics.counter(
        "dnstap_dropped",
        "Lookups that could not be logged.",
        gateway.answerer().queryLog().dropped());
    for (Counters.Event event : Counters.Event.values()) {
      metrics.counter(
          "dns_events",
          "DNS requests by outcome, batches and TCP connections.",
          counters.get(event),
          "event",
          event.name().toLowerCase(Locale.ROOT));
    }
    metrics.gauge(
        "zone_table_bytes", "Memory of the zone tables, off the heap.", ZoneTables.offHeapBytes());
    ProcessUsage.addTo(metrics);
    ClusterStatus cluster = gateway.cluster().status();
    metrics.gauge(
        "log_committed", "The last log position known to be committed.", cluster.committed());
    metrics.gauge("log_applied", "The last log position applied here.", cluster.applied());
    metrics.gauge("log_term", "The Raft term, which rises with each election.", cluster.term());
    metrics.gauge(
        "disk_nearly_full",
        "Whether writes are refused for want of disk.",
        cluster.diskNearlyFull() ? 1 : 0);
    cluster
        .peers()
        .forEach(
            peer ->
                metrics.gauge(
                    "peer_reachable",
                    "Whether another node of the island is heard.",
                    peer.reachable() ? 1 : 0,
                    "peer",
                    peer.member().name()));
    traffic()
        .ifPresent(
            traffic -> {
              addFeeds(metrics, traffic.feeds());
              metrics.gauge(
                  "backup_age_seconds",
                  "Since the island's last backup, or else its founding.",
                  Math.max(0, traffic.backupAgeMs / 1000));
              traffic
                  .post()
                  .neighbours()
                  .forEach(neighbour -> LinkHealth.addTo(metrics, neighbour));
            });
  }

  private static void addFeeds(Metrics metrics, FeedStatus feeds) {
    for (FeedStatus.Origin origin : feeds.origins()) {
      metrics.gauge(
          "feed_transactions_behind",
          "Serials that an origin has announced and that are not yet applied.",
          origin.transactionsBehind(),
          "origin",
          origin.origin());
    }
    for (FeedStatus.Downstream each : feeds.subscribers()) {
      metrics.gauge(
          "feed_backlog_bytes",
          "History kept for a subscriber, before compression.",
          each.backlogBytes(),
          "origin",
          each.origin(),
          "subscriber",
          each.island());
    }
  }

  /** Empty while the node catches up, or its state loop is too busy to say. */
  private Optional<Traffic> traffic() {
    if (gateway.cluster().role() == ReplicatedLog.Role.CATCHING_UP) {
      return Optional.empty();
    }
    Island island = gateway.island();
    try {
      return Optional.of(
          Call.await(
              CompletableFuture.supplyAsync(island.feeds()::status, island.state().loop())
                  .thenComposeAsync(
                      feeds -> {
                        List<SiteStatus> sites = SiteStatus.of(island, feeds);
                        long age = island.state().clock().now() - island.orders().backedUpAt();
                        return island
                            .transport()
                            .status()
                            .thenApply(post -> new Traffic(feeds, sites, post, age));
                      },
                      island.state().loop()),
              PATIENCE));
    } catch (Refusal _) {
      return Optional.empty();
    }
  }
}
