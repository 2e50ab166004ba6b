package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.ticket.Island;
import interisland.zone.lookup.Answer.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Open bugs in partial replicas. Each test asserts what is right. */
class KnownBugsTest {
  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  @Test
  @KnownBug("K80")
  void aNewMissAfterARestoreDoesNotWaitForAllOfTheOldNames() {
    earth.create("earth.", wildcard("earth.", 0));
    hold(12_000, "earth.");
    world.network.bytesPerSecond = 2000;
    earth.replica.entry(earth.partials::restored);
    mars.replica.entry(mars.partials::restored);
    world.scheduler.runFor(2000);

    long began = world.scheduler.millis();
    mars.ask("new.earth");
    assertThat(world.scheduler.runUntil(() -> isHeld("new.earth"), 600_000)).isTrue();
    assertThat(world.scheduler.millis() - began).as("K80").isLessThan(10_000);
  }

  /** The sweep that is under way may end without them, but the next should bring them all. */
  @Test
  @KnownBug("K86")
  void aWildcardThatKeepsChangingHoldsLateVerdictsBackForOneSweepAtMost() {
    earth.create("earth.", wildcard("earth.", 0));
    hold(2000, "earth.");
    world.network.bytesPerSecond = 5000;
    int version = 0;
    for (; version < 20; version++) {
      change("earth.", version);
      world.scheduler.runFor(1000);
    }

    mars.replica.entry(
        () ->
            IntStream.range(0, 3000)
                .mapToObj(i -> Name.of("late" + i + ".earth"))
                .forEach(name -> mars.partials.want(name, Type.A, false, Turn.ORDERED)));
    Set<Rr> shown = new HashSet<>(Set.of(mars.zone("earth.").soa()));
    for (; mars.zone("earth.").size() < 5000 && version < 250; version++) {
      change("earth.", version);
      world.scheduler.runFor(1000);
      shown.add(mars.zone("earth.").soa());
    }
    assertThat(mars.zone("earth.").size()).isEqualTo(5000);
    assertThat(shown.size() - 1).as("K86").isLessThanOrEqualTo(2);
  }

  @Test
  @KnownBug("K96")
  void anApexWhoseTwoZonesBothHaveABacklogIsRequestedOnce() {
    earth.create("earth.", wildcard("earth.", 0), "kids.earth. 60 IN NS ns.test.");
    earth.create("kids.earth.", wildcard("kids.earth.", 0));
    List<String> zones = List.of("earth.", "kids.earth.");
    zones.forEach(apex -> hold(300, apex));
    world.network.bytesPerSecond = 2000;
    long before = mars.partials.requestsSent();

    zones.forEach(apex -> change(apex, 0));
    String ticket = mars.ask("kids.earth");
    world.scheduler.runFor(60_000);
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.partials.requestsSent() - before).as("K96").isOne();
  }

  private static String wildcard(String apex, int version) {
    return "*." + apex + " 60 IN A 10.0.0." + version;
  }

  private void change(String apex, int version) {
    earth.edit(apex, "-" + wildcard(apex, version), "+" + wildcard(apex, version + 1));
  }

  private void hold(int count, String apex) {
    mars.replica.entry(
        () ->
            IntStream.range(0, count)
                .forEach(i -> mars.partials.want(Name.of("h" + i + "." + apex), Type.A, false)));
    world.scheduler.runFor(5000);
    assertThat(mars.zone(apex).size()).isEqualTo(count);
  }

  private boolean isHeld(String name) {
    return mars.lookUp(name).status() != Status.MISS;
  }
}
