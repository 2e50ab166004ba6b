package interisland.node.admin;

import interisland.base.health.Refusal;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.dns.access.Right;
import interisland.external.xfr.Source;
import interisland.node.gateway.Island;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.origin.suffixes.Resume;
import interisland.serve.http.Call;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import interisland.zone.Zone;
import interisland.zone.lookup.Overrides;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Shows what a restored island would serve and publish, and lets it. */
public final class ResumeRoutes implements RouteGroup {
  /**
   * What waits for the order.
   *
   * @param due whether anything does. An island with no suffix waits too
   * @param primaries the zones and catalogs that would be followed again
   * @param overrides the overriding records that would be served again
   */
  record Waiting(
      boolean due,
      List<Name> suffixes,
      List<OwnZone> zones,
      List<ZonePattern> hidden,
      List<Primary> primaries,
      List<String> overrides) {}

  /** A zone that waits, and whether other islands would then get it. */
  record OwnZone(Name zone, boolean published) {}

  record Primary(Name zone, String primary, boolean catalog) {}

  private final Island island;
  private final Orders orders;

  public ResumeRoutes(Island island, Views views) {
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
    call.json(200, orders.read(this::waiting));
  }

  private void resume(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    List<Name> suffixes = names(call, "suffixes");
    if (call.flag("all") != suffixes.isEmpty()) {
      throw new Refusal(
          Refusal.Reason.INVALID, "either name the suffixes to resume, or resume all of them");
    }
    List<Name> resumed =
        orders.give(new Resume(suffixes, names(call, "except"), call.flag("no_wait")));
    call.json(
        200,
        Map.of(
            "resumed",
            resumed,
            "waiting",
            orders.read(island.suffixes()::awaiting),
            "deferred",
            orders.read(island.suffixes()::isResumeDeferred)));
  }

  private static List<Name> names(Call call, String parameter) {
    return call.parameter(parameter).stream()
        .flatMap(list -> Stream.of(list.split(",", -1)))
        .map(Name::of)
        .toList();
  }

  private Waiting waiting() {
    OwnSuffixes suffixes = island.suffixes();
    List<OwnZone> zones =
        island.state().zones().snapshot().all().stream()
            .filter(zone -> zone.info().origin().equals(island.state().island()))
            .map(Zone::apex)
            .filter(apex -> suffixes.awaitsResume(apex) && !suffixes.isOutdated(apex))
            .sorted()
            .map(
                apex ->
                    new OwnZone(
                        apex, !island.feeds().isHidden(apex) && !suffixes.awaitsPublish(apex)))
            .toList();
    List<Primary> primaries =
        island.upstream().sources().stream()
            .filter(source -> suffixes.awaitsResume(source.apex()))
            .sorted(Comparator.comparing(Source::apex))
            .map(
                source -> new Primary(source.apex(), source.primary().toString(), source.catalog()))
            .toList();
    return new Waiting(
        suffixes.isResumeDue(),
        suffixes.awaiting(),
        zones,
        island.feeds().status().hidden(),
        primaries,
        Overrides.all(island.state().zones().snapshot()).stream().map(Rr::toString).toList());
  }
}
