package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.ticket.Island;
import interisland.zone.lookup.Answer.Status;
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

  private static String wildcard(String apex, int version) {
    return "*." + apex + " 60 IN A 10.0.0." + version;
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
