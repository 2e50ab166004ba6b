package interisland.simulation;

import static interisland.simulation.World.HOUR;
import static interisland.simulation.World.MINUTE;
import static interisland.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.node.admin.SiteStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a fleet costs, in bytes and rows. */
class FleetTest {
  @Test
  void everyAnswerAndTicketOfADayIsRight() {
    List<Map<String, Object>> events = new ArrayList<>();

    new FleetDay(20, 100, 1, events::add).run(200);

    assertThat((Long) events.getLast().get("tickets_answered")).isGreaterThan(40);
  }

  /** The first site keeps deposits, and so still hears of every join. */
  @Test
  void aJoinCostsEachOtherLinkUnderAKilobyteEachWay() {
    Fleet fleet = settled(40);
    Site keeper = fleet.sites.getFirst();
    Site plain = fleet.sites.get(1);
    long there = fleet.bytesTo(keeper);
    long both = fleet.bytes(keeper);
    long plainBoth = fleet.bytes(plain);

    Site novice = fleet.join();
    fleet.world.run(20 * SECOND);

    assertThat(fleet.bytesTo(keeper) - there).isLessThan(1000);
    assertThat(fleet.bytes(keeper) - both).isLessThan(1500);
    assertThat(fleet.bytes(plain)).isEqualTo(plainBoth);
    fleet.clients.ask(Fleet.gateway(keeper), Fleet.apex(novice.name()), 0);
    fleet.await(List.of(keeper), fleet.clients::isAnswered, MINUTE);
  }

  /** At a site that keeps deposits, and at one that does not. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "1, 10"})
  void aJoinUnderHeadquartersOwnSuffixCostsTheSameInAnyFleet(int at, int seed) {
    assertThat(bytesOfAJoinUnderOwnSuffix(60, at, seed))
        .isLessThan(bytesOfAJoinUnderOwnSuffix(12, at, seed) + 50);
  }

  /** So many are asked for room in several slices. */
  @Test
  void aLargeFleetKeepsUpWithAStreamOfUpdates() {
    Fleet fleet = new Fleet(270, 10, 1);
    fleet.world.run(20 * SECOND);
    for (int i = 0; i < 40; i++) {
      fleet.edit(fleet.leader(), Fleet.SHARED, 1);
      fleet.world.run(50);
    }
    List<Site> fast = fleet.sites.stream().filter(at -> fleet.bitsPerSecond(at) > 10_000).toList();
    assertThat(fleet.await(fast, fleet::isCurrent, HOUR).values())
        .hasSameSizeAs(fast)
        .allMatch(ms -> ms < 1500);
    assertThat(fleet.await(fleet.sites, fleet::isCurrent, HOUR)).hasSameSizeAs(fleet.sites);
  }

  @Test
  void theRepliesToAFleetEnterTheLogAFewAtATime() {
    Fleet fleet = settled(130);
    fleet.sites.forEach(site -> fleet.clients.ask(Fleet.gateway(site), Fleet.ON_DEMAND, 0));
    fleet.await(fleet.sites, fleet.clients::isAnswered, MINUTE);
    fleet.world.run(10 * SECOND);
    Transport transport = fleet.leader().gateway().island().transport();
    LongSupplier written =
        () ->
            fleet.sites.stream()
                .map(site -> transport.unacknowledgedSince(site.name(), Transport.Channel.REPLY))
                .filter(OptionalLong::isPresent)
                .count();

    fleet.edit(fleet.leader(), Fleet.ON_DEMAND, 1);
    for (int ms = 0; ms < SECOND && written.getAsLong() == 0; ms++) {
      fleet.world.run(1);
    }
    assertThat(written.getAsLong()).isBetween(1L, 64L);
    fleet.world.run(300);

    assertThat(written.getAsLong()).isEqualTo(130);
  }

  private static long bytesOfAJoinUnderOwnSuffix(int sites, int at, int seed) {
    Fleet fleet = new Fleet(sites, 100, seed, Name.of("fleet."));
    fleet.world.run(20 * SECOND);
    Site site = fleet.sites.get(at);
    long before = fleet.bytesTo(site);
    Site novice = fleet.join();
    fleet.world.run(20 * SECOND);
    long bytes = fleet.bytesTo(site) - before;
    fleet.clients.ask(site.machines().getFirst(), Fleet.apex(novice.name()), 0);
    fleet.await(List.of(site), fleet.clients::isAnswered, MINUTE);
    return bytes;
  }

  @Test
  void aNewSiteIsNotSentTheJoinsBeforeItsOwn() {
    Fleet fleet = settled(5);
    List<Site> novices =
        IntStream.range(0, 21)
            .mapToObj(
                _ -> {
                  Site novice = fleet.join();
                  fleet.world.run(5 * SECOND);
                  return novice;
                })
            .toList();

    assertThat(directoryRows(novices.getLast())).isLessThan(10);
    fleet.clients.ask(Fleet.gateway(novices.getLast()), Fleet.apex(novices.getFirst().name()), 0);
    fleet.clients.ask(Fleet.gateway(novices.getFirst()), Fleet.apex(novices.getLast().name()), 0);
    fleet.await(novices, fleet.clients::isAnswered, MINUTE);
  }

  private static long directoryRows(Site site) {
    AtomicLong rows = new AtomicLong();
    Store store = site.machines().getFirst().gateway().island().state().store();
    store.scanPrefix(
        new byte[] {(byte) Keyspace.DIRECTORY.code()}, (_, _) -> rows.incrementAndGet() > 0);
    return rows.get();
  }

  @Test
  void nothingIsQueuedForSitesThatAreOutOfReach() {
    Fleet fleet = settled(20);
    List<Site> cut = List.copyOf(fleet.sites);
    cut.forEach(site -> fleet.cutOff(site, true));
    fleet.edit(fleet.leader(), Fleet.SHARED, 1);
    var transport = fleet.leader().gateway().island().transport();
    fleet.await(cut, site -> transport.silent().contains(site.name()), HOUR);
    long held = fleet.world.await(transport.status()).heldPackets();

    Site novice = fleet.join();
    for (int i = 0; i < 20; i++) {
      fleet.edit(fleet.leader(), Fleet.SHARED, 1);
      fleet.world.run(SECOND);
    }

    assertThat(fleet.world.await(transport.status()).heldPackets()).isLessThan(held + 10);
    cut.forEach(site -> fleet.cutOff(site, false));
    cut.forEach(site -> fleet.clients.ask(Fleet.gateway(site), Fleet.apex(novice.name()), 0));
    fleet.await(cut, site -> fleet.isCurrent(site) && fleet.clients.isAnswered(site), HOUR);
  }

  @Test
  void aBurstIsStoredOnceForAllSites() {
    Fleet fleet = settled(15);
    List<Site> thin =
        fleet.sites.stream().filter(site -> fleet.bitsPerSecond(site) < 10_000).toList();
    long before = storedBytes(fleet);

    fleet.edit(fleet.leader(), Fleet.SHARED, 4000);
    fleet.world.run(6 * SECOND);
    long stored = storedBytes(fleet) - before;

    long sent = -fleet.bytesTo(thin.getLast());
    fleet.await(fleet.sites, fleet::isCurrent, HOUR);
    assertThat(stored).isLessThan(2 * (sent + fleet.bytesTo(thin.getLast())));
  }

  @Test
  void theStatusSaysWhichSitesAreBehindSinceWhenAndKeepsTheirBytesPastALeader() {
    Fleet fleet = settled(3);
    Site away = fleet.sites.get(1);
    fleet.world.run(5 * MINUTE);
    long carried = fleet.bytes(away);
    fleet.cutOff(away, true);
    fleet.edit(fleet.leader(), Fleet.SHARED, 1);
    long changedAt = fleet.world.now();
    fleet.leader().kill();
    fleet.world.run(MINUTE);
    fleet.edit(fleet.leader(), Fleet.SHARED, 1);
    fleet.world.run(MINUTE);

    var island = fleet.leader().gateway().island();
    List<SiteStatus> sites = SiteStatus.of(island, island.feeds().status());

    assertThat(sites).extracting(SiteStatus::silent).containsExactly(true, false, false);
    assertThat(sites.getFirst().site()).isEqualTo(away.name());
    assertThat(sites.getFirst().behindSince()).isBetween(changedAt - SECOND, changedAt);
    assertThat(sites.getFirst().monthBytes()).isBetween(carried / 2, carried);
    assertThat(sites.get(1).behindSince()).isNull();
  }

  private static Fleet settled(int sites) {
    Fleet fleet = new Fleet(sites, 100, 1);
    fleet.world.run(20 * SECOND);
    return fleet;
  }

  /** All that the transport has in the store. */
  private static long storedBytes(Fleet fleet) {
    AtomicLong bytes = new AtomicLong();
    fleet
        .leader()
        .gateway()
        .island()
        .state()
        .store()
        .scanPrefix(
            new byte[] {(byte) Keyspace.POST.code()},
            (key, value) -> bytes.addAndGet(key.length + value.length) > 0);
    return bytes.get();
  }
}
