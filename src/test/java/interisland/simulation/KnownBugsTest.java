package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.cluster.log.ClusterStatus.Condition;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Applied;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Zone;
import interisland.zone.file.ZoneFiles;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Open bugs that show in whole gateways. Each test asserts what is right. */
class KnownBugsTest {
  private static final Name EARTH = Name.of("earth.");

  private World world;

  @Test
  @KnownBug("K76")
  void aGatewayThatStartsWithNoRoomAtAllAnswersLookups() {
    start(1);
    Machine node = machine("earth");
    node.kill();
    node.disk.setFreeBytes(0);
    node.start();
    boolean served = world.runUntil(node::serves, 30_000);

    node.disk.setFreeBytes(1L << 40);
    assertThat(world.runUntil(node::serves, 30_000)).isTrue();
    assertThat(served).as("K76").isTrue();
  }

  /** On an island that awaits `resume`, even its own names are misses. */
  @Test
  void aGatewayThatItsDiskHasStoppedRefusesAMissAtOnce() {
    stopMarsByAFullDisk();
    var ticket = missAtMars("www");
    boolean atOnce = world.runUntil(ticket::isDone, Availability.DEADLINE_MS);

    world.run(1100);
    assertThat(ticket.exceptionNow()).hasMessageContaining("disk is nearly full");
    assertThat(atOnce).isTrue();
  }

  /** It tries its disk again only every two seconds. */
  @Test
  void soDoesOneThatHasRoomAgainAndHasYetToStart() {
    stopMarsByAFullDisk();
    var cluster = gateway("mars").cluster();
    machine("mars").disk.setFreeBytes(1L << 40);
    assertThat(world.runUntil(() -> !cluster.status().diskNearlyFull(), 1000)).isTrue();
    assertThat(cluster.status().condition()).isEqualTo(Condition.STOPPED);

    var refused = missAtMars("www");
    assertThat(world.runUntil(refused::isDone, Availability.DEADLINE_MS)).isTrue();
    assertThat(refused.exceptionNow()).hasMessageContaining("disk has stopped");

    world.run(5000);
    var ticket = missAtMars("www");
    world.run(Availability.DEADLINE_MS);
    assertThat(ticket.state()).isEqualTo(Future.State.SUCCESS);
  }

  private void stopMarsByAFullDisk() {
    world = new World(linked(island("earth", 1), island("mars", 1)), 1).start();
    machine("mars").disk.setFreeBytes(0);
    for (int i = 0; i < 20; i++) {
      var _ = missAtMars("n" + i);
      world.run(50);
    }
    assertThat(gateway("mars").cluster().status().condition()).isEqualTo(Condition.STOPPED);
  }

  private Future<?> missAtMars(String host) {
    return gateway("mars")
        .desk()
        .issue(TicketHolders.REQUESTERS.getFirst(), Name.of(host + ".earth."), Type.A, false);
  }

  /**
   * The relay sends its backlog round and round, and a cut may end so that the first comes last.
   */
  @Test
  @KnownBug("K104")
  void theStatusCountsWhatARelayStillHoldsAfterAnUnplannedCut() {
    int written = 200;
    long left = 0;
    for (int longerMs = 0; longerMs < 3000 && left <= written / 2; longerMs += 500) {
      left = leftAsTheFirstArrives(written, longerMs);
    }
    assertThat(left).isGreaterThan(written / 2);
    assertThat(gateway("mars").island().feeds().status().origins().getFirst().transactionsBehind())
        .as("K104")
        .isGreaterThan(left / 2);
  }

  private long leftAsTheFirstArrives(int written, int longerMs) {
    world =
        new World(
                new Blueprint()
                    .speed(60)
                    .island(island("earth", 1))
                    .island(island("mars", 1, "earth."))
                    .relay("orbiter")
                    .link("earth", "orbiter", Hours.ALWAYS, 64_000, 1000, Noise.NONE)
                    .link("orbiter", "mars", Hours.ALWAYS, 8000, 1000, Noise.NONE),
                1)
            .start();
    world.run(10_000);
    world.space.cutOff("mars", true);
    for (int i = 0; i < written; i++) {
      apply(addresses(EARTH, "n" + i + "-", 20));
      world.run(300);
    }

    world.run(longerMs);
    world.space.cutOff("mars", false);
    assertThat(world.scheduler.runUntil(() -> sequenceAtMars() > 0, 300_000)).isTrue();
    return written - sequenceAtMars();
  }

  /** The one peer that runs cannot outvote it. */
  @Test
  @KnownBug("fast-clock-delays-start")
  void aGatewayThatStartsWithItsClockAheadAnswersAtOnceThoughAnotherIsDown() {
    start(3);
    Machine node = machine("earth");
    node.kill();
    world.site("earth").machines().getLast().kill();
    node.clockErrorMs = 3 * World.DAY;
    node.start();
    world.await(node.gateway().cluster().joined());
    boolean served = world.runUntil(node::serves, 2000);

    assertThat(world.runUntil(node::serves, 10_000)).isTrue();
    assertThat(served).as("fast-clock-delays-start").isTrue();
  }

  /**
   * The converter leaves a site the whole directory, and no wish for an excerpt. The simulation
   * cannot run 0.4, so this site comes by that state as a founder of a fleet that was still small.
   */
  @Test
  @KnownBug("site-keeps-the-whole-directory")
  void aSiteThatBeganWithTheWholeDirectoryHearsOfNoJoinOnceTheFleetIsLarge() {
    Fleet fleet = new Fleet(8, 10, 1);
    Site founder = fleet.sites.get(2);
    Site joiner = fleet.join();
    IntStream.range(0, 3).forEach(_ -> fleet.join());
    fleet.world.run(60_000);

    Site novice = fleet.join();
    fleet.world.run(30_000);
    assertThat(Fleet.knows(joiner, novice)).isFalse();
    assertThat(Fleet.knows(founder, novice)).as("site-keeps-the-whole-directory").isFalse();
  }

  private void start(int earthNodes) {
    world = new World(linked(island("earth", earthNodes), island("mars", 1, "earth.")), 1).start();
    world.run(10_000);
  }

  private long sequenceAtMars() {
    return gateway("mars").island().state().view().zones().get(EARTH).head().sequence();
  }

  private Applied apply(Transaction transaction) {
    return world.await(gateway("earth").updater().apply(List.of(transaction)));
  }

  private Machine machine(String island) {
    return world.site(island).machines().getFirst();
  }

  private Gateway gateway(String island) {
    return machine(island).gateway();
  }

  private static Transaction addresses(Name apex, String prefix, int count) {
    return new Transaction(
        apex,
        List.of(),
        IntStream.range(0, count)
            .mapToObj(i -> new Rr(Name.of(prefix + i + "." + apex), Type.A, 60, new byte[4]))
            .toList());
  }

  private static Blueprint linked(Blueprint.Island one, Blueprint.Island other) {
    return new Blueprint()
        .island(one)
        .island(other)
        .link(one.name(), other.name(), Hours.ALWAYS, 2_000_000, 100, Noise.NONE);
  }

  private static Blueprint.Island island(String name, int nodes, String... replicate) {
    Name apex = Name.of(name + ".");
    return new Blueprint.Island(
        name,
        nodes,
        List.of(apex),
        List.of(new OwnZone(zone(apex, 1), World.DAY)),
        Stream.of(replicate).map(ZonePattern::of).toList(),
        true);
  }

  private static Zone zone(Name apex, int serial) {
    return ZoneFiles.parse(
        "$ORIGIN %s\n$TTL 60\n@ SOA ns root %d 60 60 60 60\n@ NS ns.test.\nwww A 10.0.0.1\n"
            .formatted(apex, serial),
        "zone");
  }
}
