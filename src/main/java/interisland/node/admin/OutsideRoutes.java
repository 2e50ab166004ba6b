package interisland.node.admin;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.access.Right;
import interisland.external.resolver.Outside;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.Server;
import interisland.node.config.Addresses;
import interisland.node.gateway.Island;
import interisland.origin.zones.OwnZones;
import interisland.serve.http.Call;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.xbill.DNS.Type;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** An operator's orders about recursive resolvers, and preloading. */
public final class OutsideRoutes implements RouteGroup {
  public static final int MAX_PRELOAD_NAMES = 10_000;
  private static final int NAMES_A_COMMAND = 200;

  private final Island island;
  private final Orders orders;

  public OutsideRoutes(Island island, Views views) {
    this.island = island;
    this.orders = new Orders(island.state(), views);
  }

  @Override
  public void addTo(Router router) {
    router.get("/v1/admin/resolvers", this::list);
    router.post(
        "/v1/admin/resolvers/add",
        this::open,
        "zone",
        "address",
        "stale_after_s",
        "min_ttl_s",
        "max_names",
        "trust_ad",
        "queries_at_once",
        "share",
        "types");
    router.post("/v1/admin/resolvers/remove", this::close, "zone");
    router.post("/v1/admin/preload", this::preload, "for_now");
  }

  private void open(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    Name apex = Orders.zone(call);
    Optional<WayOut> known =
        orders.read(island.outside()::standings).stream()
            .map(Outside.Standing::way)
            .filter(way -> way.apex().equals(apex))
            .findAny();
    WayOut way =
        new WayOut(
            apex,
            Server.of(Addresses.parseServers(call.required("address")), null),
            known.isPresent() && call.parameter("stale_after_s").isEmpty()
                ? known.get().staleAfterMs()
                : ZoneRoutes.boundOrUsual(call, orders, island),
            number(call, "min_ttl_s", known.map(WayOut::minTtlS).orElse(WayOut.DEFAULT_MIN_TTL_S)),
            number(
                call,
                "max_names",
                known
                    .map(WayOut::maxNames)
                    .orElse(WayOut.namesFor(HeapBudget.PROCESS.heapBytes()))),
            call.parameter("types")
                .map(text -> Stream.of(text.split(",", -1)).map(WayOut::type).toList())
                .or(() -> known.map(WayOut::types))
                .orElse(WayOut.DEFAULT_TYPES),
            number(
                call,
                "queries_at_once",
                known.map(WayOut::queriesAtOnce).orElse(WayOut.DEFAULT_QUERIES_AT_ONCE)),
            call.parameter("trust_ad").isPresent()
                ? call.flag("trust_ad")
                : known.filter(WayOut::trustsAd).isPresent(),
            call.parameter("share").isPresent()
                ? call.flag("share")
                : known.map(WayOut::share).orElse(false));
    OwnZones.checkBound(way.staleAfterMs());
    var _ = orders.give(new OutsideCommand.Open(way));
    list(call);
  }

  private static int number(Call call, String name, int otherwise) {
    return call.parameter(name).isEmpty()
        ? otherwise
        : Math.clamp(call.count(name), 0, Integer.MAX_VALUE);
  }

  private void close(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    var _ = orders.give(new OutsideCommand.Close(Orders.zone(call)));
    list(call);
  }

  private void list(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    ObjectNode body = Json.MAPPER.createObjectNode();
    ArrayNode rows = body.putArray("resolvers");
    for (Outside.Standing standing : orders.read(island.outside()::standings)) {
      WayOut way = standing.way();
      rows.addObject()
          .put("zone", way.apex().toString())
          .put("address", way.resolver().toString())
          .put("serial", Integer.toUnsignedLong(standing.serial()))
          .put("names", standing.names())
          .put("failing", standing.failing())
          .put("max_names", way.maxNames())
          .put("queries_at_once", way.queriesAtOnce())
          .put("trust_ad", way.trustsAd())
          .put("share", way.share())
          .put("min_ttl_s", way.minTtlS())
          .put("stale_after_s", way.staleAfterMs() / 1000)
          .put("trouble", standing.trouble())
          .putPOJO("types", way.types().stream().map(Type::string).toList());
    }
    call.json(200, body);
  }

  private void preload(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    String[] texts = call.read(String[].class);
    if (texts.length > MAX_PRELOAD_NAMES) {
      throw new Refusal(
          Refusal.Reason.TOO_LARGE, "one call preloads at most " + MAX_PRELOAD_NAMES + " names");
    }
    if (island.state().log().diskNearlyFull()) {
      throw new Refusal(Refusal.Reason.DISK_FULL, "the gateway's disk is nearly full");
    }
    List<Name> names =
        Stream.of(texts).map(text -> Name.of(Objects.requireNonNullElse(text, ""))).toList();
    List<String> pending = new ArrayList<>();
    List<String> refused = new ArrayList<>();
    for (int from = 0; from < names.size(); from += NAMES_A_COMMAND) {
      List<Name> some = names.subList(from, Math.min(names.size(), from + NAMES_A_COMMAND));
      var result =
          (OutsideCommand.Preloaded)
              orders.give(new OutsideCommand.Preload(some, !call.flag("for_now")));
      result.pending().forEach(name -> pending.add(name.toString()));
      result.refused().forEach(name -> refused.add(name.toString()));
    }
    call.json(
        200,
        Map.of(
            "held",
            names.size() - pending.size() - refused.size(),
            "pending",
            pending,
            "refused",
            refused));
  }
}
