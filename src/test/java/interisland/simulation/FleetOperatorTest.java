package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.node.admin.SiteStatus;
import interisland.replication.feed.model.FeedCommand;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the operator of a headquarters orders, and is told. */
class FleetOperatorTest {
  private final Fleet fleet = new Fleet(2, 10, 1, Name.of("ships."));
  private final World world = fleet.world;
  private final Site hq = world.site(Fleet.HQ);
  private final Site site = fleet.sites.getFirst();

  @Test
  void aDismissedSiteSubscribesAgainAsSoonAsItIsBack() {
    world.run(40_000);
    Fleet.gateway(site).kill();
    fleet.order(hq, new FeedCommand.Dismiss(site.name()));
    fleet.edit(fleet.leader(), Fleet.SHARED, 1);
    Fleet.gateway(site).start();
    world.run(60_000);

    assertThat(fleet.isCurrent(site)).isTrue();
  }

  @Test
  void aSiteThatHasNotAdoptedARestoreIsBehind() {
    fleet.edit(fleet.leader(), Fleet.SHARED, 1);
    world.run(40_000);
    Path backup;
    try (var pinned = world.await(fleet.leader().gateway().cluster().pinCheckpoint())) {
      backup = Operator.copy(pinned.folder());
    }
    fleet.cutOff(site, true);
    hq.restore(backup, hq.machines(), 1000);
    world.run(60_000);

    assertThat(sites()).hasSize(2).allMatch(each -> each.behindSince() != null);
  }

  @Test
  @KnownBug("site-list-ignores-fetched-names")
  void soIsASilentSiteThatLacksAChangeToAFetchedName() {
    world.run(40_000);
    IntStream.range(0, 10)
        .forEach(host -> fleet.clients.ask(Fleet.gateway(site), Fleet.ON_DEMAND, host));
    world.run(40_000);
    fleet.cutOff(site, true);
    world.run(600_000);
    assertThat(sites()).allMatch(each -> each.behindSince() == null);

    fleet.edit(fleet.leader(), Fleet.ON_DEMAND, 1);
    world.run(60_000);

    assertThat(sites())
        .as("site-list-ignores-fetched-names")
        .filteredOn(each -> each.behindSince() != null)
        .extracting(SiteStatus::site)
        .containsExactly(site.name());
  }

  @Test
  void aHeadquartersSubscribesBelowItsOwnSuffixBeforeAnySiteIsThere() {
    ZonePattern ships = ZonePattern.of("*.ships.");
    fleet.order(hq, new FeedCommand.Subscribe(List.of(ships)));

    assertThat(fleet.leader().gateway().island().feeds().status().patterns()).contains(ships);
  }

  private List<SiteStatus> sites() {
    var island = fleet.leader().gateway().island();
    return SiteStatus.of(island, island.feeds().status());
  }
}
