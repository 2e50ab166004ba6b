package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.partial.wire.Turn;
import interisland.ticket.Island;
import interisland.zone.lookup.Answer.Status;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A late reply brings back no dropped name, though the asker's clock was ahead for a while. */
class SetBackAskerTest {
  private static final int JUNK = 5000;

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  /** With the smaller step, the clock has passed its old time again when the late reply comes. */
  @ParameterizedTest
  @ValueSource(longs = {61_000, 3_600_000, 365 * 86_400_000L})
  void aNameThatMovedToAnotherZoneStaysOut(long aheadMs) {
    earth.create("earth.", "*.earth. 60 IN A 192.0.2.1");
    world.skippedMs += aheadMs;
    want("first", 0);
    world.settle();
    world.skippedMs -= aheadMs;

    world.network.bulkDelayMs = 20_000;
    IntStream.range(0, JUNK).forEach(i -> want("junk" + i, i));
    world.scheduler.runFor(25_000);
    want("a.moved", JUNK);
    world.scheduler.runFor(25_000);
    earth.create("moved.earth.");
    Name moved = Name.of("a.moved.earth");

    assertThat(world.scheduler.runUntil(() -> mars.zone("earth.").verdict(moved) != null, 100_000))
        .isFalse();
    assertThat(mars.lookUp("a.moved.earth").status()).isEqualTo(Status.NXDOMAIN);
    assertThat(mars.lookUp("junk4999.earth").status()).isEqualTo(Status.OK);
  }

  private void want(String label, long pending) {
    Name name = Name.of(label + ".earth");
    mars.replica.entry(() -> mars.partials.want(name, Type.A, false, Turn.of(pending, pending)));
  }
}
