package interisland.node.relay;

import interisland.base.health.Alarms;
import interisland.base.health.Conditions;
import interisland.base.health.Health;
import interisland.dtn.directory.DirectoryStatus;
import interisland.dtn.directory.RelayDirectory;
import interisland.dtn.link.Link;
import interisland.dtn.link.NeighbourStatus;
import interisland.federation.plan.Plan;
import interisland.node.admin.LinkHealth;
import interisland.serve.http.Call;
import interisland.serve.http.Metrics;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import interisland.serve.http.StatusRoutes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A relay's health, status and metrics. It reads the relay on the link's loop. */
final class RelayReport implements RouteGroup {
  private record Reading(
      Health health, long packets, List<NeighbourStatus> neighbours, DirectoryStatus directory) {}

  private final String name;
  private final Relay relay;
  private final RelayDirectory directory;
  private final Link.Surroundings node;
  private final Conditions links;

  RelayReport(String name, Relay relay, RelayDirectory directory, Link.Surroundings node) {
    this.name = name;
    this.relay = relay;
    this.directory = directory;
    this.node = node;
    links = new Conditions(node.alarms(), LinkHealth.LOOKS);
  }

  /** Raises and clears the links' alarms. The link loop calls it once a second. */
  void judge() {
    node.alarms().secondPassed();
    long now = node.clock().now();
    Plan plan = directory.topology().routes().plan();
    List<Alarms.Alarm> found =
        new ArrayList<>(
            LinkHealth.silent(
                name,
                relay.link().status(),
                NeighbourStatus::heardAt,
                directory.topology().custodians(),
                now));
    List<String> ended =
        plan.neighbours(name).stream()
            .filter(
                other ->
                    plan.currentOrNext(name, other, now).isEmpty()
                        && plan.currentOrNext(other, name, now).isEmpty())
            .toList();
    if (!ended.isEmpty()) {
      found.add(LinkHealth.planEnded(name, ended));
    }
    links.set(found);
  }

  @Override
  public void addTo(Router router) {
    router.getAtOnce("/healthz", this::alive).get("/v1/status", this::status);
    router.get("/metrics", this::metrics);
  }

  private void alive(Call call) throws IOException {
    call.json(
        200, Call.await(CompletableFuture.supplyAsync(() -> Map.of("status", "ok"), node.loop())));
  }

  private void status(Call call) throws IOException {
    Reading reading = read(call);
    Map<String, Object> body = new LinkedHashMap<>(Map.of("relay", name));
    StatusRoutes.putHealth(body, reading.health);
    body.put("held_parcels", reading.packets);
    body.put("neighbours", reading.neighbours);
    body.put("directory", reading.directory);
    call.json(200, body);
  }

  private void metrics(Call call) throws IOException {
    Reading reading = read(call);
    Metrics metrics = new Metrics(reading.health);
    metrics.gauge("relay_held_parcels", "Packets in this relay's custody.", reading.packets);
    reading.neighbours.forEach(link -> LinkHealth.addTo(metrics, link));
    metrics.replyTo(call);
  }

  private Reading read(Call call) {
    call.requireNetwork();
    return Call.await(
        CompletableFuture.supplyAsync(
            () ->
                new Reading(
                    Health.of(name, name, true, Map.of(name, node.alarms().active())),
                    relay.packets(),
                    relay.link().status(),
                    directory.status()),
            node.loop()));
  }
}
