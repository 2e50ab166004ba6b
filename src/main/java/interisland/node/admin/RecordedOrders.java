package interisland.node.admin;

import interisland.base.health.Refusal;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.access.Right;
import interisland.node.gateway.Island;
import interisland.node.gateway.OrderCommand;
import interisland.node.gateway.OrderHistory;
import interisland.origin.update.LastChanges;
import interisland.serve.http.Call;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import interisland.serve.http.Stamps;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves other groups of routes, and notes each order among them in the {@link OrderHistory}. An
 * order does not wait for its note, since it may be the one that mends a log which takes no writes.
 */
public final class RecordedOrders implements RouteGroup {
  private static final Logger LOG = LoggerFactory.getLogger(RecordedOrders.class);
  private static final int USUAL_LIMIT = 100;
  private static final int MAX_CHARACTERS = 500;

  private record Row(
      long number,
      String time,
      String token,
      String from,
      String node,
      String order,
      String outcome) {
    static Row of(OrderHistory.Entry entry) {
      OrderCommand.Given given = entry.given();
      return new Row(
          entry.number(),
          Instant.ofEpochSecond(entry.time() / 1000).toString(),
          given.token(),
          given.from(),
          given.node(),
          given.order(),
          Objects.requireNonNullElse(entry.outcome(), "unknown"));
    }
  }

  private final Island island;
  private final Orders orders;
  private final Stamps stamps;
  private final String node;
  private final List<RouteGroup> groups;

  public RecordedOrders(
      Island island, Views views, Stamps stamps, String node, List<RouteGroup> groups) {
    this.stamps = stamps;
    this.island = island;
    this.orders = new Orders(island.state(), views);
    this.node = node;
    this.groups = groups;
  }

  @Override
  public void addTo(Router router) {
    router.get("/v1/admin/orders", this::list, "limit");
    for (Router.Route route : new Router(groups).routes()) {
      boolean isOrder =
          route.path().startsWith(Router.ORDERS)
              && !List.of("GET", "HEAD").contains(route.method());
      router.add(
          route.method(),
          route.path(),
          isOrder ? call -> carryOut(route, call) : route.handler(),
          route.parameters().toArray(String[]::new));
    }
  }

  private void list(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    long limit = call.parameter("limit").isEmpty() ? USUAL_LIMIT : call.count("limit");
    call.json(
        200,
        Map.of(
            "orders",
            orders.read(() -> island.orders().latest(limit)).stream().map(Row::of).toList()));
  }

  private void carryOut(Router.Route route, Call call) throws IOException {
    // A caller who can give no order must not be able to push others' orders out of the history.
    if (!call.grant().rights().contains(Right.ADMIN)) {
      route.handler().handle(call);
      return;
    }
    try (Stamps.Watch delays = stamps.watch(call)) {
      carryOut(route, call, delays);
    }
  }

  private void carryOut(Router.Route route, Call call, Stamps.Watch delays) throws IOException {
    LastChanges changes = island.updates().lastChanges();
    var given =
        new OrderCommand.Given(
            describe(route, call), call.grant().holder(), call.client().getHostAddress(), node);
    LOG.info("order from {} at {}: {}", given.token(), given.from(), given.order());
    List<Name> zone = zoneOf(call);
    List<Name> changed = isDryRun(call) ? List.of() : zone;
    CompletableFuture<Object> noted =
        island
            .state()
            .propose(new OrderCommand.Begun(given, changes.lease(delays.sender()), changed));
    String outcome = "unknown: the call broke off";
    try {
      call.checkThroughBody(() -> delays.requireNotOvertaken(zone, List.of(), delays.now()));
      Orders.serve(call, new Orders.Giver(delays.sender(), changes, zone), route.handler());
      outcome = call.refusal().map(refusal -> outcome(call, refusal)).orElse("done");
    } catch (Refusal refusal) {
      outcome = outcome(call, refusal);
      throw refusal;
    } finally {
      String ended = outcome;
      var _ =
          noted.thenCompose(
              number -> island.state().propose(new OrderCommand.Ended((Long) number, ended)));
    }
  }

  /** None if the name is not valid, which the order's handler refuses. */
  private static List<Name> zoneOf(Call call) {
    try {
      return call.parameter("zone").map(Name::of).stream().toList();
    } catch (Refusal _) {
      return List.of();
    }
  }

  /** The order's handler refuses a flag that is not valid. */
  private static boolean isDryRun(Call call) {
    try {
      return call.flag("dry_run");
    } catch (Refusal _) {
      return false;
    }
  }

  /** An order that met no majority in time may still take effect. */
  private static String outcome(Call call, Refusal refusal) {
    // A parser quotes what it cannot read, and the wrong file may have been a secret.
    if (refusal.reason() == Refusal.Reason.INVALID && call.hasBody()) {
      return "refused: the order or its body is not valid";
    }
    return oneLine(
        (refusal.reason() == Refusal.Reason.UNAVAILABLE ? "unknown: " : "refused: ")
            + refusal.getMessage());
  }

  /** The body is left out, and so is the name of a key, as either may hold a secret. */
  private static String describe(Router.Route route, Call call) {
    StringBuilder text = new StringBuilder(route.path().substring(Router.ORDERS.length()));
    if (!route.method().equals("POST")) {
      text.append(' ').append(route.method());
    }
    for (String name : route.parameters()) {
      call.parameter(name)
          .filter(value -> !value.equals("false"))
          .ifPresent(
              value ->
                  text.append(' ')
                      .append(name)
                      .append('=')
                      .append(name.equals("key") ? "..." : value));
    }
    return oneLine(text.toString());
  }

  private static String oneLine(String text) {
    String plain = text.replaceAll("[^ -~]", "?");
    return plain.length() <= MAX_CHARACTERS ? plain : plain.substring(0, MAX_CHARACTERS) + "...";
  }
}
