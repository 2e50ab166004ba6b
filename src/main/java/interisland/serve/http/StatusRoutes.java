package interisland.serve.http;

import static interisland.cluster.log.ReplicatedMachine.NEWEST_FORMAT;
import static java.util.Objects.requireNonNull;

import interisland.base.health.Health;
import interisland.base.health.Refusal;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.View;
import interisland.cluster.state.Views;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.replication.partial.Partials;
import interisland.replication.partial.wire.SwitchCause;
import interisland.ticket.Tickets;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Status, health and metrics. They answer on any node, whatever state it is in. */
public final class StatusRoutes implements RouteGroup {
  /** The launcher names a later format if it has that one's program too. */
  public static final int PACKAGE_FORMAT = Integer.getInteger("interisland.format", NEWEST_FORMAT);

  /** Zones beyond this many have no series of their own; those nearest their bounds come first. */
  public static final int MAX_ZONE_SERIES = 1000;

  /** What a zone takes beside its name, while the status is sorted. */
  private static final int SORTED_BYTES = 64;

  private static final Duration PATIENCE = Duration.ofMillis(500);

  /** What the rest of the node adds. All run on the call's thread, and may block briefly. */
  public interface Extras {
    Health health();

    /** Further fields of the status. What hosts look up is only for an operator. */
    default Map<String, ?> status(boolean operator) {
      return Map.of();
    }

    default void metrics(Metrics metrics) {}

    /** Throws a refusal if hosts should ask another node, even while this one may answer. */
    default void requireDuty() {}
  }

  /** The serial and the age are null for a zone that has shown nothing yet, or is withheld. */
  private record ZoneStatus(
      String zone,
      @Nullable Long serial,
      boolean stale,
      @Nullable Long ageS,
      long staleAfterS,
      String origin,
      boolean whole,
      long names) {}

  private final String node;
  private final StateContext replica;
  private final Views views;
  private final Tickets tickets;
  private final Partials partials;
  private final Extras extras;

  public StatusRoutes(
      String node,
      StateContext replica,
      Views views,
      Tickets tickets,
      Partials partials,
      Extras extras) {
    this.node = node;
    this.replica = replica;
    this.views = views;
    this.tickets = tickets;
    this.partials = partials;
    this.extras = extras;
  }

  @Override
  public void addTo(Router router) {
    router.get("/v1/status", this::status);
    router.getAtOnce("/healthz", this::health);
    router.get("/metrics", this::metrics);
  }

  private void health(Call call) throws IOException {
    extras.requireDuty();
    if (!views.mayAnswer()) {
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "this node cannot prove that it is current");
    }
    call.json(200, Map.of("status", "ok"));
  }

  private void status(Call call) throws IOException {
    call.requireNetworkOrToken();
    if (views.mayAnswer()) {
      // So that the counts include what a client has just done on another node.
      attempt(tickets.catchUp());
    }
    Duration forNewestView = PATIENCE.plus(Views.LONGEST_LAG);
    Optional<Long> open =
        views.mayAnswer() ? attempt(tickets.shownOpen(views), forNewestView) : Optional.empty();
    Optional<View> view = open.isPresent() ? view() : Optional.empty();
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("island", replica.island());
    body.put("node", node);
    putHealth(body, extras.health());
    body.put("role", role());
    body.put("answering", view.isPresent());
    body.put("time", Instant.ofEpochMilli(replica.clock().now()).toString());
    body.put(
        "zones", view.map(shown -> rows(call, shown.zones())).orElse(Collections.emptyIterator()));
    body.put("tickets_open", open.orElseGet(tickets::open));
    body.put("requests_sent", partials.requestsSent());
    body.put("lookups", partials.usage().hits().counts());
    body.put("pinned_names", partials.pinnedNames());
    body.put("misses", Map.of("sources", partials.sources().report()));
    extras.status(call.isOperator()).forEach(body::putIfAbsent);
    call.json(200, body);
  }

  /** The fields that a gateway's status and a relay's have in common. */
  public static void putHealth(Map<String, Object> status, Health health) {
    status.put("version", Health.VERSION);
    status.put("health", health.state());
    status.put("summary", health.summary());
    status.put("alarms", health.alarms());
  }

  private void metrics(Call call) throws IOException {
    call.requireNetworkOrToken();
    Optional<View> view = view();
    Metrics metrics = new Metrics(extras.health());
    metrics.gauge("node", "Names this node.", 1, "island", replica.island(), "node", node);
    metrics.gauge("leader", "Whether this node leads.", role().equals("leader") ? 1 : 0);
    metrics.gauge("answering", "Whether this node may answer.", view.isPresent() ? 1 : 0);
    metrics.gauge("tickets_open", "The island's pending tickets.", tickets.open());
    metrics.counter("tickets_issued", "Tickets issued by the island.", tickets.issued());
    metrics.counter("requests_sent", "Names requested by the island.", partials.requestsSent());
    metrics.gauge("pinned_names", "Names preloaded for good.", partials.pinnedNames());
    partials
        .usage()
        .hits()
        .counts()
        .forEach(
            (held, count) ->
                metrics.counter(
                    "lookups", "Lookups by how their names were held.", count, "held", held));
    metrics.counter("related_names", "Related names sent unasked.", partials.relatedNames());
    String asHub = "Requests of other islands that this one got as their hub.";
    metrics.counter("hub_requests", asHub, partials.passedOn().held.sum(), "result", "held");
    metrics.counter("hub_requests", asHub, partials.passedOn().passed.sum(), "result", "passed_on");
    for (SwitchCause cause : SwitchCause.values()) {
      metrics.counter(
          "source_changes",
          "Changes of the island that is asked for an origin's names.",
          partials.sources().changes(cause),
          "cause",
          cause.name().toLowerCase(Locale.ROOT));
    }
    view.ifPresent(shown -> addZones(metrics, shown.zones()));
    extras.metrics(metrics);
    metrics.replyTo(call);
  }

  private void addZones(Metrics metrics, Zones zones) {
    long now = replica.clock().now();
    Queue<ZoneStatus> nearest =
        new PriorityQueue<>(
            Comparator.comparingLong((ZoneStatus row) -> requireNonNull(row.ageS) - row.staleAfterS)
                .thenComparing(ZoneStatus::zone, Comparator.reverseOrder()));
    Collection<Zone> all = zones.all();
    long stale = 0;
    for (Zone zone : all) {
      ZoneStatus row = row(zones, zone, now);
      stale += row.stale ? 1 : 0;
      if (row.serial != null && nearest.add(row) && nearest.size() > MAX_ZONE_SERIES) {
        nearest.remove();
      }
    }
    metrics.gauge("zones", "Zones known here.", all.size());
    metrics.gauge("zones_stale", "Zones past their bounds.", stale);
    nearest.forEach(
        zone -> {
          String[] label = {"zone", zone.zone};
          metrics.gauge("zone_serial", "The serial shown.", requireNonNull(zone.serial), label);
          metrics.gauge("zone_age_seconds", "The age.", requireNonNull(zone.ageS), label);
          metrics.gauge("zone_stale_after_seconds", "The bound.", zone.staleAfterS, label);
          metrics.gauge("zone_names", "Names held.", zone.names, label);
        });
  }

  private String role() {
    return replica.log().role().name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** A serial is shown here no sooner than in a lookup, or P2 would break. */
  private Optional<View> view() {
    return views.mayAnswer() ? attempt(views.read()) : Optional.empty();
  }

  private static <T> Optional<T> attempt(CompletableFuture<T> future) {
    return attempt(future, PATIENCE);
  }

  private static <T> Optional<T> attempt(CompletableFuture<T> future, Duration patience) {
    try {
      return Optional.of(Call.await(future, patience));
    } catch (Refusal unavailable) {
      return Optional.empty();
    }
  }

  /** The rows in order, each made as it is written. */
  private Iterator<ZoneStatus> rows(Call call, Zones zones) {
    long now = replica.clock().now();
    Collection<Zone> all = zones.all();
    call.hold(all.stream().mapToLong(zone -> SORTED_BYTES + zone.apex().length()).sum());
    return all.stream()
        .map(zone -> Map.entry(zone.apex().toString(), zone))
        .sorted(Map.Entry.comparingByKey())
        .toList()
        .stream()
        .map(each -> row(zones, each.getValue(), now))
        .iterator();
  }

  private static ZoneStatus row(Zones zones, Zone zone, long now) {
    Rr soa = zone.info().withheld() ? null : zone.soa();
    return new ZoneStatus(
        zone.apex().toString(),
        soa == null ? null : Integer.toUnsignedLong(Serials.of(soa)),
        soa != null && zones.isStale(zone, now),
        soa == null ? null : zones.ageMs(zone, now) / 1000,
        zone.info().staleAfterMs() / 1000,
        zone.info().origin(),
        zone.whole(),
        zone.size());
  }
}
