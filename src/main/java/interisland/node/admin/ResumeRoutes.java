package interisland.node.admin;

import interisland.base.health.Refusal;
import interisland.cluster.log.Member;
import interisland.cluster.state.Views;
import interisland.dns.Name;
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
import interisland.origin.suffixes.Tellers;
import interisland.origin.zones.LastUpdates;
import interisland.replication.feed.model.FeedCommand;
import interisland.serve.http.Call;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import interisland.zone.Zone;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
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
   * @param unheard the parties that publishing would wait for
   * @param untold the gateways that have yet to tell what their replaced folders knew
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
      List<String> unheard,
      List<String> untold,
      List<OwnZone> zones,
      List<ZonePattern> hidden,
      List<Exposure> exposed,
      List<Primary> primaries,
      List<Resolver> resolvers,
      List<Copier> secondaries,
      Iterator<String> overrides,
      List<ZonePattern> subscriptions,
      List<String> parties) {
    long rows() {
      return Stream.of(suffixes, zones, hidden, exposed, primaries, secondaries, parties)
          .mapToLong(List::size)
          .sum();
    }
  }

  /** A zone that waits, and whether other islands would then get it. */
  record OwnZone(Name zone, boolean published, boolean local, boolean noUpdates) {}

  record Resolver(Name zone, String address, boolean share, boolean trustAd) {}

  record Copier(String address, List<ZonePattern> patterns, boolean noKey) {}

  record Primary(Name zone, String primary, boolean catalog) {}

  private static final long ROW_BYTES = 128;
  private static final Duration LOOK = Duration.ofMillis(100);

  /** How long an order waits for a gateway that may be starting. The list is wanted sooner. */
  private static final Duration ORDER_PATIENCE = Duration.ofSeconds(20);

  private static final Duration LIST_PATIENCE = Duration.ofSeconds(2);

  private final Island island;
  private final Orders orders;
  private final List<ZonePattern> configured;
  private final Runnable checkClock;

  /**
   * @param configured the patterns that this gateway's config hid when it started
   * @param checkClock refuses the first order if the clock is in doubt
   */
  public ResumeRoutes(
      Island island, Views views, List<ZonePattern> configured, Runnable checkClock) {
    this.checkClock = checkClock;
    this.configured = configured;
    this.island = island;
    orders = new Orders(island.state(), views);
  }

  @Override
  public void addTo(Router router) {
    router.get("/v1/admin/resume", this::show);
    router.post(
        "/v1/admin/resume", this::resume, "all", "suffixes", "except", "no_wait", "without");
  }

  private void show(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    var _ = awaitMembers(List.of(), LIST_PATIENCE);
    try (OverrideList overrides =
        new OverrideList(
            OverrideList.charge(call, orders.read(() -> island.state().zones().snapshot())))) {
      Waiting waiting = orders.read(() -> waiting(overrides.texts()));
      call.hold(ROW_BYTES * waiting.rows());
      call.rows(waiting);
    }
  }

  private void resume(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    List<Name> suffixes = names(call, "suffixes");
    if (call.flag("all") != suffixes.isEmpty()) {
      throw new Refusal(
          Refusal.Reason.INVALID, "either name the suffixes to resume, or resume all of them");
    }
    requireMembers(items(call, "without"));
    // A gateway that has only just started may not have carried out its config yet.
    List<ZonePattern> lost =
        orders.read(() -> configured.stream().filter(island.feeds()::mayHaveLostHide).toList());
    if (!lost.isEmpty()) {
      var _ = orders.give(new FeedCommand.Hide(lost));
    }
    if (orders.read(island.suffixes()::awaitsFirstOrder)) {
      checkClock.run();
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
            "answering",
            orders.read(this::answering),
            "unheard",
            orders.read(this::unheard),
            "deferred",
            orders.read(() -> island.suffixes().isDeferred(order))));
  }

  /**
   * Refuses while a gateway has yet to tell what its replaced folder knew, unless it is excused.
   */
  private void requireMembers(List<String> excused) {
    List<String> members =
        orders.read(() -> island.state().view().voters().stream().map(Member::name).toList());
    if (!members.containsAll(excused)) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND,
          "--without takes only this island's gateways, which are " + members);
    }
    List<String> untold = awaitMembers(excused, ORDER_PATIENCE);
    if (!untold.isEmpty()) {
      throw new Refusal(
          Refusal.Reason.UNAVAILABLE,
          ("%s must first tell the island of any `hide`, move or serial that only a replaced data folder knew."
                  + " Start every gateway, and give the order again. If one cannot run, add `--without %s`")
              .formatted(untold, String.join(",", untold)));
    }
  }

  /** Waits a little for the gateways that have yet to tell, and gives those that still have to. */
  private List<String> awaitMembers(List<String> excused, Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    while (true) {
      List<String> untold =
          orders.read(this::untold).stream().filter(name -> !excused.contains(name)).toList();
      if (untold.isEmpty() || System.nanoTime() - deadline > 0) {
        return untold;
      }
      LockSupport.parkNanos(LOOK.toNanos());
    }
  }

  private List<String> untold() {
    return island.suffixes().isResumeDue()
        ? new Tellers(island.state()).untold(island.state().view().voters())
        : List.of();
  }

  private static List<Name> names(Call call, String parameter) {
    return items(call, parameter).stream().map(Name::of).toList();
  }

  private static List<String> items(Call call, String parameter) {
    return call.parameter(parameter).stream()
        .flatMap(list -> Stream.of(list.split(",", -1)))
        .toList();
  }

  private Waiting waiting(Iterator<String> overrides) {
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
        answering(),
        unheard(),
        untold(),
        zones,
        hidden,
        Exposure.of(island, hidden),
        primaries,
        resolvers(),
        secondaries(),
        overrides,
        island.feeds().status().patterns(),
        parties());
  }

  private List<Name> answering() {
    OwnSuffixes suffixes = island.suffixes();
    return suffixes.awaiting().stream().filter(name -> !suffixes.awaitsOrder(name)).toList();
  }

  private List<String> unheard() {
    return Stream.concat(
            island.feeds().unheardWitnesses().stream(),
            island.directory().unheardOfJoins().stream())
        .filter(_ -> island.suffixes().isResumeDue() || island.directory().mayLackSites())
        .distinct()
        .sorted()
        .toList();
  }

  private List<Resolver> resolvers() {
    return island.outside().standings().stream()
        .map(Outside.Standing::way)
        .filter(way -> island.suffixes().awaitsOrder(way.apex()))
        .map(
            way -> new Resolver(way.apex(), way.resolver().toString(), way.share(), way.trustsAd()))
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
