package interisland.node.admin;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.dns.access.Access;
import interisland.dns.access.Right;
import interisland.dns.access.TsigKey;
import interisland.external.xfr.Refresher;
import interisland.external.xfr.Secondary;
import interisland.external.xfr.Server;
import interisland.external.xfr.Source;
import interisland.external.xfr.Upstream;
import interisland.external.xfr.UpstreamCommand;
import interisland.node.config.Addresses;
import interisland.node.gateway.Island;
import interisland.origin.serial.Headroom;
import interisland.origin.zones.OwnZones;
import interisland.serve.http.Call;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * An operator's orders about primaries and secondaries. They make the island call an address, so
 * they need the admin right for the whole island.
 */
public final class UpstreamRoutes implements RouteGroup {
  private static final int MAX_KEY_BYTES = 4096;

  private final Island island;
  private final Refresher refresher;
  private final Access access;
  private final Orders orders;
  private final Headroom headroom;

  public UpstreamRoutes(Island island, Views views, Access access, Refresher refresher) {
    this.island = island;
    this.refresher = refresher;
    this.access = access;
    this.orders = new Orders(island.state(), views);
    headroom = new Headroom(island.state(), island.ledger());
  }

  @Override
  public void addTo(Router router) {
    router.get("/v1/admin/primaries", this::primaries, "zone");
    router.post(
        "/v1/admin/primaries/add",
        this::follow,
        "zone",
        "address",
        "key",
        "catalog",
        "stale_after_s");
    router.post("/v1/admin/primaries/remove", this::unfollow, "zone", "drop");
    router.get("/v1/admin/secondaries", this::secondaries);
    router.post(
        "/v1/admin/secondaries/add", this::addSecondary, "address", "key", "patterns", "no_key");
    router.post("/v1/admin/secondaries/remove", this::removeSecondary, "address");
  }

  private void follow(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    Source source =
        new Source(
            Orders.zone(call),
            server(call),
            ZoneRoutes.boundOrUsual(call, orders, island),
            call.flag("catalog"),
            null);
    OwnZones.checkBound(source.staleAfterMs());
    var _ = Call.await(orders.read(() -> refresher.vet(source)), Orders.PATIENCE);
    var _ = orders.give(new UpstreamCommand.Follow(source));
    boolean waits = orders.read(() -> island.suffixes().awaitsOrder(source.apex()));
    call.json(200, Map.of("changed", true, "awaits_resume", waits));
  }

  private void unfollow(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    Name apex = Orders.zone(call);
    Zone zone = Call.await(orders.views().read()).zones().get(apex);
    Rr soa = zone == null || call.flag("drop") ? null : zone.soa();
    if (soa != null) {
      var _ = Call.await(headroom.makeFor(apex, Serials.of(soa)), Orders.PATIENCE);
    }
    var _ = orders.give(new UpstreamCommand.Unfollow(apex, call.flag("drop")));
    Zone kept = Call.await(orders.views().read()).zones().get(apex);
    Rr next = kept == null ? null : kept.soa();
    call.json(
        200,
        soa == null || next == null || Serials.of(next) == Serials.of(soa)
            ? Map.of("changed", true)
            : Map.of("changed", true, "raised_to", Integer.toUnsignedLong(Serials.of(next))));
  }

  private void primaries(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    Optional<Name> only = call.parameter("zone").map(Name::of);
    List<Upstream.Standing> standings = orders.read(() -> standings(only));
    long now = island.state().clock().now();
    ObjectNode body = Json.MAPPER.createObjectNode();
    ArrayNode rows = body.putArray("zones");
    standings.forEach(standing -> describe(rows.addObject(), standing, now));
    call.json(200, body);
  }

  private List<Upstream.Standing> standings(Optional<Name> only) {
    Zones zones = island.state().zones().snapshot();
    return island.upstream().sources().stream()
        .filter(source -> only.orElse(source.apex()).equals(source.apex()))
        .map(source -> island.upstream().standing(source, zones))
        .toList();
  }

  private static void describe(ObjectNode row, Upstream.Standing standing, long now) {
    Source source = standing.source();
    Rr soa = standing.soa();
    describe(row.put("zone", source.apex().toString()), source.primary())
        .put("catalog", source.catalog())
        .put("member_of", source.member() == null ? null : source.member().catalog().toString())
        .put("serial", soa == null ? null : (Long) Integer.toUnsignedLong(Serials.of(soa)))
        .put(
            "age_s", soa == null ? null : (Long) (Math.max(0, now - standing.confirmedAt()) / 1000))
        .put("trouble", standing.trouble() == null ? null : standing.trouble().cause());
  }

  private static ObjectNode describe(ObjectNode row, Server server) {
    return row.put("address", server.toString())
        .put("key", server.tsig().map(key -> key.name().toString()).orElse(null));
  }

  private void addSecondary(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    boolean noKey = call.flag("no_key");
    if (noKey && call.parameter("patterns").isEmpty()) {
      throw Refusal.invalid("name the zones that this address may copy without a key");
    }
    List<ZonePattern> zones =
        Stream.of(call.parameter("patterns").orElse("*.").split(",", -1))
            .map(ZonePattern::of)
            .toList();
    var _ =
        orders.give(new UpstreamCommand.AddSecondary(new Secondary(server(call), zones, noKey)));
    secondaries(call);
  }

  private void removeSecondary(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    Server server = Server.of(Addresses.parseServer(call.required("address")), null);
    var _ = orders.give(new UpstreamCommand.RemoveSecondary(server.toString()));
    secondaries(call);
  }

  private void secondaries(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    ObjectNode body = Json.MAPPER.createObjectNode();
    ArrayNode rows = body.putArray("secondaries");
    for (Secondary secondary : orders.read(() -> List.copyOf(island.upstream().secondaries()))) {
      describe(rows.addObject(), secondary.server())
          .put("no_key", secondary.noKey())
          .putPOJO("patterns", secondary.zones());
    }
    call.json(200, body);
  }

  /** A new key comes in the body, where no access log sees it. */
  private Server server(Call call) throws IOException {
    String given =
        new String(call.bytes(MAX_KEY_BYTES), StandardCharsets.UTF_8).replace("\ufeff", "");
    Optional<Name> named = call.parameter("key").map(Name::of);
    TsigKey key = null;
    if (named.isPresent() && !given.isBlank()) {
      throw new Refusal(Refusal.Reason.INVALID, "give a key or the name of one, not both");
    } else if (named.isPresent()) {
      key =
          access
              .key(named.get())
              .orElseThrow(
                  () ->
                      new Refusal(
                          Refusal.Reason.NOT_FOUND,
                          "the secrets file has no TSIG key of that name"));
    } else if (!given.isBlank()) {
      key = TsigKey.parse(given, Set.of(), List.of());
    }
    return Server.of(Addresses.parseServers(call.required("address")), key);
  }
}
