package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.Turn;
import interisland.ticket.Island;
import interisland.zone.lookup.Answer.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** One host's many names, and what goes before them. */
class TurnsTest {
  private static final int JUNK = 5000;

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  @BeforeEach
  void queueJunk() {
    earth.create("earth.", "*.earth. 60 IN A 192.0.2.1");
    world.link(false);
    IntStream.range(0, JUNK).forEach(i -> want("junk" + i, i));
  }

  private void want(String label, long pending) {
    Name name = Name.of(label + ".earth");
    mars.replica.entry(() -> mars.partials.want(name, Type.A, false, Turn.of(pending, pending)));
  }

  private boolean isHeld(String label) {
    return mars.lookUp(label + ".earth").status() != Status.MISS;
  }

  @Test
  void aQuietHostAndANameThatManyAwaitGoFirstAndEachNameIsRequestedOnce() {
    world.network.bytesPerSecond = 2000;
    IntStream.range(0, 1000).forEach(i -> want("first" + i, 0));
    IntStream.range(0, 8).forEach(_ -> want("junk4999", 0));
    IntStream.range(0, 3).forEach(i -> want("second" + i, i + 1));
    world.link(true);
    world.scheduler.runFor(3000);
    assertThat(isHeld("junk4999")).isTrue();
    assertThat(isHeld("first999")).isFalse();

    assertThat(world.scheduler.runUntil(() -> isHeld("second2"), 30_000)).isTrue();
    assertThat(isHeld("junk100")).isFalse();
    world.scheduler.runFor(200_000);
    assertThat(mars.zone("earth.").size()).isEqualTo(JUNK + 1003);
    assertThat(mars.partials.requestsSent()).isEqualTo(JUNK + 1003);
  }

  @Test
  void aQuietHostOvertakesWhatLiesAtARelayWhichIsStillRightWhenItComes() {
    world.network.bulkDelayMs = 20_000;
    world.link(true);
    world.scheduler.runFor(5000);
    want("before", 0);
    world.settle();
    assertThat(isHeld("before")).isTrue();

    world.scheduler.runFor(20_000);
    earth.edit("earth.", "+junk4000.earth. 60 IN A 192.0.2.2", "+after.earth. 60 IN A 192.0.2.3");
    want("after", 0);
    world.settle();
    assertThat(isHeld("after")).isTrue();
    assertThat(isHeld("junk4001")).isFalse();

    world.scheduler.runFor(20_000);
    assertThat(mars.records("junk4000.earth")).containsExactly("junk4000.earth. 60 IN A 192.0.2.2");
    assertThat(mars.partials.names()).isEqualTo(JUNK + 2).isEqualTo(mars.zone("earth.").size());
  }

  @Test
  void aNameWhoseChangeOvertakesItsLateVerdictIsNotRequestedAgain() {
    world.network.bulkDelayMs = 20_000;
    world.link(true);
    world.scheduler.runFor(25_000);
    assertThat(isHeld("junk4000")).isFalse();

    earth.edit("earth.", "+*.earth. 60 IN A 192.0.2.2");
    world.scheduler.runFor(100_000);

    assertThat(mars.records("junk4000.earth")).hasSize(2);
    assertThat(mars.partials.names()).isEqualTo(JUNK).isEqualTo(mars.zone("earth.").size());
    assertThat(mars.partials.requestsSent()).isEqualTo(JUNK);
    assertThat(mars.replica.state.alarms().active()).isEmpty();
  }

  @Test
  void aLateVerdictThatIsDiscardedPassesForNoDamage() {
    Name name = Name.of("kept.earth");
    world.link(true);
    want("kept", 0);
    world.scheduler.runFor(60_000);
    world.network.delayMs = 2000;

    // The origin forgets the name, and is asked for it again before its drop has come.
    var drop = new PartialCommand.Drop(List.of(new PartialCommand.HeldName(name.parent(), name)));
    mars.replica.entry(() -> mars.partials.apply(drop));
    world.scheduler.runFor(1000);
    mars.replica.entry(() -> mars.partials.want(name, Type.A, true, Turn.of(JUNK, JUNK)));
    for (int i = 0; i < 30; i++) {
      earth.edit("earth.", "+other" + i + ".earth. 60 IN A 192.0.2.3");
      world.scheduler.runFor(1000);
      assertThat(mars.replica.state.alarms().active()).isEmpty();
    }

    world.scheduler.runFor(10_000);
    assertThat(isHeld("kept")).isTrue();
    assertThat(mars.zone("earth.").soa()).isEqualTo(earth.zone("earth.").soa());
  }

  @Test
  void aLateVerdictDoesNotBringBackANameThatMovedToAnotherZone() {
    world.network.bulkDelayMs = 20_000;
    world.link(true);
    world.scheduler.runFor(25_000);
    want("a.moved", JUNK);
    world.scheduler.runFor(25_000);
    earth.create("moved.earth.");
    world.scheduler.runFor(100_000);
    assertThat(mars.zone("earth.").verdict(Name.of("a.moved.earth"))).isNull();
    assertThat(mars.lookUp("a.moved.earth").status()).isEqualTo(Status.NXDOMAIN);
  }
}
