package interisland.node.admin;

import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dns.access.Grant;
import interisland.dns.access.Right;
import interisland.node.gateway.Island;
import interisland.replication.feed.model.Discards;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.publish.Hiding;
import interisland.serve.http.Call;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import interisland.ticket.TicketCommand;
import interisland.zone.Claim;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Delegations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An operator's orders about feeds and tickets. */
public final class FeedRoutes implements RouteGroup {
  private final Island island;
  private final Orders orders;

  public FeedRoutes(Island island, Views views) {
    this.island = island;
    this.orders = new Orders(island.state(), views);
  }

  @Override
  public void addTo(Router router) {
    router.post(
        "/v1/admin/subscribe", call -> choose(call, FeedCommand.Subscribe::new), "patterns");
    router.post(
        "/v1/admin/unsubscribe", call -> choose(call, FeedCommand.Unsubscribe::new), "patterns");
    router.post("/v1/admin/hide", this::hide, "patterns");
    router.post("/v1/admin/publish", this::publish, "patterns", "suffix");
    router.post("/v1/admin/dismiss", call -> aboutIsland(call, FeedCommand.Dismiss::new), "island");
    router.get("/v1/admin/adopt", this::adoptionLoss, "island");
    router.post("/v1/admin/adopt", this::adopt, "island", "listed");
    new DiscardRoutes(orders, new Discards(island.state())).addTo(router);
    router.post(
        "/v1/admin/serve-stale", call -> aboutIsland(call, FeedCommand.ServeStale::new), "island");
    router.post("/v1/admin/refill", this::refill, "zone", "retry");
    router.get("/v1/admin/trace", this::trace, "zone", "serial");
    router.get("/v1/admin/ticket-limit", this::ticketLimit);
    router.post("/v1/admin/ticket-limit", this::setTicketLimit, "per_address", "names");
  }

  private void choose(Call call, Function<List<ZonePattern>, FeedCommand> command)
      throws IOException {
    List<ZonePattern> patterns = Orders.patterns(call);
    boolean changed = orders.give(command.apply(patterns));
    call.json(
        200,
        Map.of(
            "changed",
            changed,
            "patterns",
            orders.read(island.feeds()::status).patterns(),
            "resolvers",
            orders.read(() -> resolversAmong(patterns))));
  }

  /**
   * A zone that a resolver fills, and that is never held whole.
   *
   * @param shared null if no reply has shown that yet
   */
  record ResolversZone(Name zone, String origin, @Nullable Boolean shared) {}

  /** Before its origin's list has come, the root is taken for a resolver's zone. */
  private List<ResolversZone> resolversAmong(List<ZonePattern> patterns) {
    Zones zones = island.state().zones().snapshot();
    List<Name> listed = island.feeds().ways().subscribedInPart();
    List<ResolversZone> found = new ArrayList<>();
    for (ZonePattern pattern : patterns) {
      Name apex = pattern.name();
      Zone zone = zones.get(apex);
      Claim claim = zones.claim(apex);
      if (claim != null && (listed.contains(apex) || (apex.isRoot() && !claim.listed()))) {
        Boolean shared = (zone == null || zone.soa() == null) ? null : Delegations.isShared(zone);
        found.add(new ResolversZone(apex, claim.island(), shared));
      }
    }
    return found;
  }

  private void aboutIsland(Call call, Function<String, FeedCommand> command) throws IOException {
    call.grant().require(Right.ADMIN);
    call.json(200, Map.of("changed", orders.give(command.apply(call.required("island")))));
  }

  private void adopt(Call call) throws IOException {
    aboutIsland(
        call, origin -> new FeedCommand.Adopt(origin, call.parameter("listed").orElse(null)));
  }

  private void adoptionLoss(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    String origin = call.required("island");
    call.json(200, orders.read(() -> island.feeds().adoptionLoss(origin)));
  }

  private void publish(Call call) throws IOException {
    List<ZonePattern> patterns = Orders.patterns(call);
    List<Name> names = patterns.stream().map(ZonePattern::name).toList();
    List<Name> mayNotOpen =
        names.stream().filter(name -> !call.grant().allowsWithin(Right.ADMIN, name)).toList();
    boolean onlyOpens = call.flag("suffix");
    if (onlyOpens && !mayNotOpen.isEmpty()) {
      throw Hiding.forbiddenToOpen(mayNotOpen.getFirst());
    }
    showHidden(
        call,
        orders.give(
            onlyOpens
                ? new FeedCommand.Open(names)
                : new FeedCommand.Publish(patterns, mayNotOpen)));
  }

  private void hide(Call call) throws IOException {
    showHidden(call, orders.give(new FeedCommand.Hide(Orders.patterns(call))));
  }

  /** A token is shown only the patterns that bear on its own zones. */
  private void showHidden(Call call, boolean changed) throws IOException {
    Grant grant = call.grant();
    call.json(
        200,
        orders.read(
            () -> {
              List<ZonePattern> hidden =
                  island.feeds().status().hidden().stream().filter(grant::overlaps).toList();
              return Map.of(
                  "changed",
                  changed,
                  "hidden",
                  hidden,
                  "exposed",
                  Exposure.of(island, hidden),
                  "closed",
                  island.suffixes().closed());
            }));
  }

  private void refill(Call call) throws IOException {
    Name apex = Orders.zone(call);
    FeedCommand order =
        call.flag("retry") ? new FeedCommand.Retry(apex) : new FeedCommand.Refill(apex);
    call.json(200, Map.of("changed", orders.give(order)));
  }

  private void trace(Call call) throws IOException {
    Name apex = Orders.zone(call);
    int serial = Orders.serial(call.required("serial"));
    call.json(200, orders.read(() -> island.feeds().trace(apex, serial)));
  }

  private void setTicketLimit(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    boolean names = call.parameter("names").isPresent();
    if (!names || call.parameter("per_address").isPresent()) {
      var _ = orders.give(new TicketCommand.SetLimit(Orders.number(call, "per_address")));
    }
    if (names) {
      var _ = orders.give(new TicketCommand.SetNameLimit(Orders.number(call, "names")));
    }
    ticketLimit(call);
  }

  private void ticketLimit(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    call.json(
        200,
        orders.read(
            () ->
                Map.of(
                    "per_address",
                    island.tickets().limitPerAddress(),
                    "names",
                    island.tickets().nameLimit(),
                    "names_used",
                    island.partials().names())));
  }
}
