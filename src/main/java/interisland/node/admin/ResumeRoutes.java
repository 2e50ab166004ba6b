package interisland.node.admin;

import interisland.base.health.Refusal;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.dns.access.Right;
import interisland.dtn.directory.DirectoryCommand;
import interisland.external.resolver.Outside;
import interisland.external.xfr.Source;
import interisland.federation.Party;
import interisland.node.gateway.Island;
import interisland.origin.serial.CeilingCommand;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.origin.suffixes.Resume;
import interisland.origin.zones.LastUpdates;
import interisland.replication.feed.model.FeedCommand;
import interisland.serve.http.Call;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import interisland.zone.Zone;
import interisland.zone.lookup.Overrides;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Shows what a restored island would serve and publish, and lets it. */
public final class ResumeRoutes implements RouteGroup {
  /**
   * What waits for the order.
   *
   * @param due whether anything does. An island with no suffix waits too
   * @param awaitsFirstSite whether absent names miss, since a first site may be forgotten
   * @param leftOut those of the suffixes that only their own name resumes
   * @param answering those of the suffixes that answer here, and wait only to be published
   * @param primaries the zones and catalogs that would be followed again
   * @param overrides the overriding records that would be served again
   * @param secondaries the servers that would be notified again, or admitted without a key
   * @param parties the other islands and relays that are trusted
   */
  record Waiting(
      boolean due,
      boolean awaitsFirstSite,
      List<Name> suffixes,
      List<Name> leftOut,
      List<Name> answering,
      List<OwnZone> zones,
      List<ZonePattern> hidden,
      List<Exposure> exposed,
      List<Primary> primaries,
      List<Resolver> resolvers,
      List<Copier> secondaries,
      List<String> overrides,
      List<ZonePattern> subscriptions,
      List<String> parties) {}

  /** A zone that waits, and whether other islands would then get it. */
  record OwnZone(Name zone, boolean published, boolean local, boolean noUpdates) {}

  record Resolver(Name zone, String address) {}

  record Copier(String address, List<ZonePattern> patterns, boolean noKey) {}

  record Primary(Name zone, String primary, boolean catalog) {}

  private final Island island;
  private final Orders orders;
  private final List<ZonePattern> configured;
  private final Supplier<CompletableFuture<?>> recalled;

  /**
   * @param configured the patterns that this gateway's config hid when it started
   * @param recalled ends once the island knows what this gateway's replaced folder knew
   */
  public ResumeRoutes(
      Island island,
      Views views,
      List<ZonePattern> configured,
      Supplier<CompletableFuture<?>> recalled) {
    this.recalled = recalled;
    this.configured = configured;
    this.island = island;
    orders = new Orders(island.state(), views);
  }

  @Override
  public void addTo(Router router) {
    router.get("/v1/admin/resume", this::show);
    router.post("/v1/admin/resume", this::resume, "all", "suffixes", "except", "no_wait");
  }

  private void show(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    var _ = Call.await(recalled.get());
    call.json(200, orders.read(this::waiting));
  }

  private void resume(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    List<Name> suffixes = names(call, "suffixes");
    if (call.flag("all") != suffixes.isEmpty()) {
      throw new Refusal(
          Refusal.Reason.INVALID, "either name the suffixes to resume, or resume all of them");
    }
    var _ = Call.await(recalled.get());
    // A gateway that has only just started may not have carried out its config yet.
    List<ZonePattern> lost =
        orders.read(() -> configured.stream().filter(island.feeds()::mayHaveLostHide).toList());
    if (!lost.isEmpty()) {
      var _ = orders.give(new FeedCommand.Hide(lost));
    }
    if (orders.read(island.suffixes()::isPaused)) {
      var _ = orders.give(new CeilingCommand.PassAgain());
    }
    Resume order = new Resume(suffixes, names(call, "except"), call.flag("no_wait"));
    List<Name> resumed = orders.give(order);
    if (order.noWait()) {
      var _ = orders.give(new DirectoryCommand.NoFirstSite());
    }
    call.json(
        200,
        Map.of(
            "resumed",
            resumed,
            "waiting",
            orders.read(island.suffixes()::awaiting),
            "awaits_first_site",
            orders.read(island.directory()::awaitsFirstSite),
            "deferred",
            orders.read(() -> island.suffixes().isDeferred(order))));
  }

  private static List<Name> names(Call call, String parameter) {
    return call.parameter(parameter).stream()
        .flatMap(list -> Stream.of(list.split(",", -1)))
        .map(Name::of)
        .toList();
  }

  private Waiting waiting() {
    OwnSuffixes suffixes = island.suffixes();
    LastUpdates lastUpdates = new LastUpdates(island.state().store());
    List<OwnZone> zones =
        island.state().zones().snapshot().all().stream()
            .filter(zone -> zone.info().origin().equals(island.state().island()))
            .map(Zone::apex)
            .filter(apex -> suffixes.awaitsResume(apex) && !suffixes.isOutdated(apex))
            .sorted()
            .map(
                apex ->
                    new OwnZone(
                        apex,
                        !island.feeds().isHidden(apex) && !suffixes.awaitsPublish(apex),
                        suffixes.local().has(apex),
                        lastUpdates.refusesUpdates(apex)))
            .toList();
    List<Primary> primaries =
        island.upstream().sources().stream()
            .filter(source -> suffixes.awaitsOrder(source.apex()))
            .sorted(Comparator.comparing(Source::apex))
            .map(
                source -> new Primary(source.apex(), source.primary().toString(), source.catalog()))
            .toList();
    List<ZonePattern> hidden = island.feeds().status().hidden();
    return new Waiting(
        suffixes.isResumeDue(),
        island.directory().awaitsFirstSite(),
        suffixes.awaiting(),
        suffixes.leftOut(),
        suffixes.awaiting().stream().filter(name -> !suffixes.awaitsOrder(name)).toList(),
        zones,
        hidden,
        Exposure.of(island, hidden),
        primaries,
        resolvers(),
        secondaries(),
        Overrides.all(island.state().zones().snapshot()).map(Rr::toString).toList(),
        island.feeds().status().patterns(),
        parties());
  }

  private List<Resolver> resolvers() {
    return island.outside().standings().stream()
        .map(Outside.Standing::way)
        .filter(way -> island.suffixes().awaitsOrder(way.apex()))
        .map(way -> new Resolver(way.apex(), way.resolver().toString()))
        .toList();
  }

  private List<Copier> secondaries() {
    return island.upstream().secondaries().stream()
        .map(each -> new Copier(each.server().toString(), each.zones(), each.noKey()))
        .toList();
  }

  private List<String> parties() {
    return island.directory().federation().parties().stream()
        .map(Party::name)
        .filter(name -> !name.equals(island.state().island()))
        .sorted()
        .toList();
  }
}
