package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Federation;
import interisland.federation.plan.Contact;
import interisland.node.admin.SiteStatus;
import interisland.replication.feed.model.FeedCommand;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void aDismissedSiteIsBehindUntilItIsBack() {
    world.run(40_000);
    Fleet.gateway(site).kill();
    world.run(5000);
    fleet.edit(fleet.leader(), Fleet.SHARED, 1);
    fleet.order(hq, new FeedCommand.Dismiss(site.name()));
    world.run(60_000);
    assertThat(sites())
        .filteredOn(each -> each.behindSince() != null)
        .extracting(SiteStatus::site)
        .containsExactly(site.name());

    Fleet.gateway(site).start();
    world.run(120_000);
    assertThat(sites()).allMatch(each -> each.behindSince() == null);
  }

  @Test
  void aRunningSiteThatIsRemovedAndAddedAgainSubscribesAgain() {
    world.run(40_000);
    Federation before = fleet.leader().gateway().island().directory().federation();
    var entry = new Federation(List.of(before.party(site.name())), List.of());
    fleet.order(hq, new DirectoryCommand.Remove(site.name(), false));
    world.run(2000);
    fleet.order(hq, new DirectoryCommand.Introduce(entry, false, false));
    world.run(2000);
    fleet.order(hq, new DirectoryCommand.SetPlan(before.contacts(), false));
    fleet.edit(fleet.leader(), Fleet.SHARED, 1);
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

  @ParameterizedTest
  @ValueSource(longs = {1, 600_000})
  void soIsASilentSiteThatLacksAChangeToAFetchedName(long awayMs) {
    world.run(40_000);
    IntStream.range(0, 10)
        .forEach(host -> fleet.clients.ask(Fleet.gateway(site), Fleet.ON_DEMAND, host));
    world.run(40_000);
    fleet.cutOff(site, true);
    world.run(awayMs);
    assertThat(sites()).allMatch(each -> each.behindSince() == null);

    fleet.edit(fleet.leader(), Fleet.ON_DEMAND, 1);
    world.run(660_000 - awayMs);

    assertThat(sites())
        .filteredOn(each -> each.behindSince() != null)
        .extracting(SiteStatus::site)
        .containsExactly(site.name());
  }

  @Test
  void andOneThatIsSilentPastTheBoundThoughNothingHasChanged() {
    world.run(40_000);
    long boundMs =
        fleet.leader().gateway().fence().latest().zones().get(Fleet.SHARED).info().staleAfterMs();
    fleet.cutOff(site, true);
    world.run(boundMs / 2);
    assertThat(sites()).allMatch(each -> each.behindSince() == null);

    world.run(boundMs / 2 + 60_000);

    assertThat(sites())
        .filteredOn(each -> each.behindSince() != null)
        .extracting(SiteStatus::site)
        .containsExactly(site.name());
  }

  @Test
  void andOneWhoseSilenceARestartBetweenContactsHasForgotten() {
    world.run(40_000);
    IntStream.range(0, 10)
        .forEach(host -> fleet.clients.ask(Fleet.gateway(site), Fleet.ON_DEMAND, host));
    var island = fleet.leader().gateway().island();
    long now = island.state().clock().now();
    List<Contact> daily =
        island.directory().federation().contacts().stream()
            .map(
                it ->
                    new Contact(
                        it.from(),
                        it.to(),
                        now,
                        now + 70_000,
                        86_400_000,
                        it.bitsPerSecond(),
                        350,
                        350))
            .toList();
    fleet.order(hq, new DirectoryCommand.SetPlan(daily, false));
    world.run(40_000);
    fleet.cutOff(site, true);
    fleet.edit(fleet.leader(), Fleet.ON_DEMAND, 1);
    world.run(40_000);
    hq.machines().forEach(machine -> machine.kill());
    hq.machines().forEach(machine -> machine.start());
    world.run(60_000);

    assertThat(sites())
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
