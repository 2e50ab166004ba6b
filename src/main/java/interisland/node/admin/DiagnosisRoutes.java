package interisland.node.admin;

import interisland.base.codec.Json;
import interisland.base.health.Health;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.access.Right;
import interisland.external.resolver.AwaitedOutside;
import interisland.federation.Party;
import interisland.node.gateway.Island;
import interisland.replication.partial.ask.AwaitedName;
import interisland.serve.http.Call;
import interisland.serve.http.LookupRoutes;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.xbill.DNS.Type;
import tools.jackson.databind.node.ObjectNode;

/** Tells an operator why a name does or does not resolve, and which names hosts wait for. */
public final class DiagnosisRoutes implements RouteGroup {
  private static final int USUAL_LIMIT = 1000;
  private static final int MAX_LIMIT = 10_000;
  private static final int NAMES_AT_ONCE = 1000;

  private record Pending(Name name, String origin, String state, String expected) {}

  private final Island island;
  private final Orders orders;
  private final HealthWatch health;

  public DiagnosisRoutes(Island island, Views views, HealthWatch health) {
    this.island = island;
    this.orders = new Orders(island.state(), views);
    this.health = health;
  }

  @Override
  public void addTo(Router router) {
    router.get("/v1/explain", this::explain, "name", "type");
    router.get("/v1/admin/names/pending", this::pending, "under", "limit");
  }

  private void explain(Call call) throws IOException {
    call.requireNetwork();
    Name name = Name.of(call.required("name"));
    int type = LookupRoutes.type(call.parameter("type").orElse("A"));
    List<Health.Finding> alarms = health.health().alarms();
    call.json(200, orders.read(() -> describe(new Explanation(island, name, type), alarms)));
  }

  private static ObjectNode describe(Explanation explanation, List<Health.Finding> alarms) {
    Answer answer = explanation.answer;
    Explanation.Verdict verdict = explanation.verdict();
    List<Explanation.Step> steps = explanation.steps();
    Set<String> subjects =
        steps.stream()
            .flatMap(step -> Stream.of(step.suffix(), step.island(), step.zone()))
            .filter(Objects::nonNull)
            .map(Object::toString)
            .collect(Collectors.toSet());
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("status", answer.status().name().toLowerCase(Locale.ROOT))
            .putPOJO("steps", steps)
            .put("reason", verdict.reason())
            .put("remedy", verdict.remedy())
            .putPOJO(
                "alarms",
                alarms.stream().filter(alarm -> subjects.contains(alarm.subject())).toList());
    var read = body.putArray("zones");
    for (Answer.Source source : answer.zones()) {
      read.addObject()
          .put("zone", source.zone().apex().toString())
          .put("serial", Integer.toUnsignedLong(source.serial()))
          .put("stale", source.stale())
          .put("age_s", source.ageMs() / 1000);
    }
    return body;
  }

  private void pending(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    Name under = Name.of(call.parameter("under").orElse("."));
    long limit =
        call.parameter("limit").isEmpty() ? USUAL_LIMIT : Math.min(call.count("limit"), MAX_LIMIT);
    String self = island.state().island();
    List<Pending> found = new ArrayList<>();
    AwaitedOutside.Place place = null;
    do {
      AwaitedOutside.Place from = place;
      AwaitedOutside page = orders.read(() -> AwaitedOutside.read(island.outside(), under, from));
      place = page.next();
      page.failing()
          .forEach(
              (name, failing) ->
                  found.add(
                      new Pending(
                          name,
                          self,
                          failing ? "failing at the resolver" : "asked of the resolver",
                          failing ? "unknown" : "now")));
    } while (place != null && found.size() <= limit);
    for (Party party : island.directory().federation().parties()) {
      long next = 0;
      for (boolean first = true; found.size() <= limit && (first || next != 0); first = false) {
        long from = next;
        next =
            Call.await(
                    CompletableFuture.supplyAsync(
                        () -> addAwaited(party.name(), from, under, found), island.state().loop()))
                .next();
      }
    }
    List<Name> withheld =
        orders.read(() -> island.state().zones().snapshot()).all().stream()
            .filter(zone -> zone.info().withheld())
            .map(Zone::apex)
            .filter(apex -> apex.isWithin(under) || under.isWithin(apex))
            .sorted()
            .limit(limit)
            .toList();
    call.json(
        200,
        Map.of(
            "names",
            found.stream().limit(limit).toList(),
            "more",
            found.size() > limit,
            "withheld_zones",
            withheld));
  }

  /** Adds one page, on the state loop. */
  private AwaitedName.Some addAwaited(String origin, long from, Name under, List<Pending> found) {
    AwaitedName.Some page = island.partials().awaited(origin, from, NAMES_AT_ONCE);
    for (AwaitedName each : page.names()) {
      if (each.name().isWithin(under)) {
        String state =
            each.sentAt() == 0 ? "queued" : "sent " + Instant.ofEpochSecond(each.sentAt() / 1000);
        found.add(
            new Pending(
                each.name(),
                origin,
                state,
                island.partials().expectedAt(each.name(), Type.A).text()));
      }
    }
    return page;
  }
}
