package interisland.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Applied;
import interisland.origin.update.Transaction;
import interisland.zone.Zone;
import interisland.zone.file.ZoneFiles;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** A follower falls silent while it hands in a large transaction, and the leader gets another. */
class AbandonedTransactionTest {
  private static final Name EARTH = Name.of("earth.");

  private final World world = new World(blueprint(), 1).start();
  private Machine leader;
  private Machine follower;
  private CompletableFuture<Applied> first;

  private static Blueprint blueprint() {
    Zone zone =
        ZoneFiles.parse(
            "$ORIGIN earth.\n$TTL 60\n@ SOA ns root 1 60 60 60 60\n@ NS ns.test.\n", "zone");
    List<OwnZone> zones = List.of(new OwnZone(zone, World.DAY));
    return new Blueprint()
        .island(new Blueprint.Island("earth", 3, List.of(EARTH), zones, List.of(), true));
  }

  @BeforeEach
  void beginTheFirst() {
    world.run(10_000);
    leader = world.site("earth").leader().orElseThrow();
    follower = world.machines().filter(each -> !each.equals(leader)).findFirst().orElseThrow();
    first = add(follower, "first", 40_000);
    var ledger = leader.gateway().island().ledger();
    assertThat(world.scheduler.runUntil(() -> ledger.piece(EARTH, 1, 0) != null, 5000)).isTrue();
  }

  @Test
  void aLargeUpdateDoesNotWaitForOneWhoseGatewayRanOutOfDisk() {
    follower.disk.setFreeBytes(0);
    world.run(2000);
    theNextIsSoonApplied();
  }

  @Test
  void oneWhoseGatewayWasOnlySlowBeginsAgainAndAppliesOnce() {
    follower.stallState();
    world.run(2000);
    theNextIsSoonApplied();
    follower.resume();

    assertThat(world.await(first).count()).isOne();
    Zone zone = requireNonNull(follower.gateway().island().state().view().zones().get(EARTH));
    assertThat(zone.head().sequence()).isEqualTo(2);
    assertThat(zone.size()).isEqualTo(60_001);
  }

  private void theNextIsSoonApplied() {
    long began = world.millis();
    assertThat(world.await(add(leader, "next", 20_000)).count()).isOne();
    assertThat(world.millis() - began).isLessThan(4000);
  }

  private static CompletableFuture<Applied> add(Machine machine, String prefix, int count) {
    List<Rr> records =
        IntStream.range(0, count)
            .mapToObj(i -> new Rr(Name.of(prefix + i + ".earth."), Type.A, 60, new byte[4]))
            .toList();
    return machine.gateway().updater().apply(List.of(new Transaction(EARTH, List.of(), records)));
  }
}
