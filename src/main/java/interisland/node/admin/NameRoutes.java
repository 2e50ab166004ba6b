package interisland.node.admin;

import interisland.base.health.Refusal;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.access.Right;
import interisland.node.gateway.Island;
import interisland.replication.partial.HeldNames;
import interisland.replication.partial.PinnedNames;
import interisland.replication.partial.wire.PartialCommand;
import interisland.serve.http.Call;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import interisland.ticket.MissedNames;
import interisland.ticket.TicketCommand;
import interisland.zone.Zones;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Overrides;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An operator's orders about single names: those held on demand, and overrides. */
public final class NameRoutes implements RouteGroup {
  private record Row(Name name, Name zone, String verdict, String used, long weeks) {}

  private final Island island;
  private final Orders orders;

  public NameRoutes(Island island, Views views) {
    this.island = island;
    this.orders = new Orders(island.state(), views);
  }

  @Override
  public void addTo(Router router) {
    router.get("/v1/admin/names", this::list, "under", "absent", "from");
    router.get("/v1/admin/names/pinned", this::pinned, "under", "from");
    router.get("/v1/admin/names/missed", this::missed, "under", "since_s", "from");
    router.post("/v1/admin/names/drop", this::drop, "under", "absent");
    router.get("/v1/admin/overrides", this::overrides);
    router.post("/v1/admin/overrides/set", this::override, "name");
  }

  private HeldNames choice(Call call) {
    Name under = Name.of(call.required("under"));
    call.grant().require(Right.ADMIN);
    return new HeldNames(island.state(), under, call.flag("absent"));
  }

  private void list(Call call) throws IOException {
    HeldNames choice = choice(call);
    HeldNames.Some some = orders.read(() -> choice.read(call.parameter("from").orElse(null)));
    Map<String, @Nullable Object> body = new HashMap<>();
    body.put("names", some.names().stream().map(this::row).toList());
    body.put("next", some.next());
    call.json(200, body);
  }

  private Row row(HeldNames.Held held) {
    long ago = island.state().clock().elapsed() - held.usedAt();
    return new Row(
        held.name().name(),
        held.name().apex(),
        held.kind() == null ? "unknown" : held.kind().name().toLowerCase(Locale.ROOT),
        Instant.ofEpochSecond((island.state().clock().now() - ago) / 1000).toString(),
        held.weeks());
  }

  private void pinned(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    Name under = Name.of(call.required("under"));
    Name from = call.parameter("from").map(Name::of).orElse(under);
    call.json(200, orders.read(() -> PinnedNames.read(island.partials(), under, from)));
  }

  private void missed(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    Name under = Name.of(call.required("under"));
    long now = island.state().clock().elapsed();
    long since =
        call.parameter("since_s").isEmpty() ? 0 : now - 1000 * Math.min(call.count("since_s"), now);
    String from = call.parameter("from").orElse(null);
    var _ = Call.await(island.tickets().catchUp());
    call.json(200, orders.read(() -> MissedNames.read(island.tickets(), under, since, from)));
  }

  private void drop(Call call) throws IOException {
    HeldNames choice = choice(call);
    var _ = orders.give(new TicketCommand.Unpin());
    // A pin would bring its names back meanwhile, and a reply may leave new wishes.
    dropWishes(choice);
    long dropped = 0;
    String next = null;
    do {
      String from = next;
      HeldNames.Some some = orders.read(() -> choice.read(from));
      var names = some.names().stream().map(HeldNames.Held::name).toList();
      var _ = names.isEmpty() || orders.give(new PartialCommand.Drop(names));
      dropped += names.size();
      next = some.next();
    } while (next != null);
    dropWishes(choice);
    call.json(200, Map.of("dropped", dropped));
  }

  private void dropWishes(HeldNames choice) {
    for (boolean more = !choice.onlyAbsent(); more; ) {
      more = orders.give(new PartialCommand.DropWishes(choice.under()));
    }
  }

  private void override(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    Name name = Name.of(call.required("name"));
    List<Rr> records =
        Stream.of(call.read(String[].class))
            .map(text -> RecordText.parse(Objects.requireNonNullElse(text, "")))
            .toList();
    Overrides.check(name, records);
    Overrides.requireRoom(OverrideList.charge(call, snapshot()));
    if (!records.isEmpty()) {
      var _ = Call.await(orders.read(() -> island.outside().fetchBeforeOverride(name)));
    }
    if (!orders.give(new PartialCommand.SetOverride(name, records)) && records.isEmpty()) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, name + " has no override");
    }
    listOverrides(call, new OverrideList(snapshot()));
  }

  private void overrides(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    listOverrides(call, new OverrideList(OverrideList.charge(call, snapshot())));
  }

  private static void listOverrides(Call call, OverrideList list) throws IOException {
    try (list) {
      call.rows(Map.of("overrides", list.texts()));
    }
  }

  private Zones snapshot() {
    return orders.read(() -> island.state().zones().snapshot());
  }
}
