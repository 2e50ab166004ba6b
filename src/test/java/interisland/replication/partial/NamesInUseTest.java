package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.wire.PartialCommand;
import interisland.ticket.Island;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Mars has fetched an alias, its target and one more name. Only unused ones may go. */
class NamesInUseTest {
  private static final String ALIAS = "www.earth. 60 IN CNAME a.earth.";
  private static final String B = "b.earth. 60 IN A 192.0.2.2";

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  @BeforeEach
  void fetch() {
    earth.create("earth.", ALIAS, "a.earth. 60 IN A 192.0.2.1", B);
    mars.ask("www.earth");
    mars.ask("b.earth");
    world.settle();
  }

  @Test
  void aUseInABlackoutTakesBackTheDrop(@TempDir Path folder) {
    world.link(false);
    pass(47);
    mars.replica.restart(folder);
    use("b.earth");
    world.link(true);

    assertThat(world.scheduler.runUntil(() -> !holds("b.earth"), 70_000)).isFalse();
    assertThat(holds("www.earth")).isFalse();
    assertFollowedAndThenDropped();
  }

  @Test
  void aUseAfterTheOriginWasToldBringsTheNameBack() {
    pass(44);
    world.network.delayMs = 20_000;
    world.skippedMs += 2 * Holdings.DAY_MS;
    world.scheduler.runFor(5000);
    use("b.earth");
    world.scheduler.runFor(70_000);

    assertThat(holds("www.earth")).isFalse();
    world.network.delayMs = 10;
    assertFollowedAndThenDropped();
  }

  @Test
  void aUseDoesNotTakeBackAnOperatorsDrop() {
    world.link(false);
    pass(47);
    use("b.earth");
    var held = new PartialCommand.HeldName(Name.of("earth"), Name.of("b.earth"));
    mars.replica.entry(() -> mars.partials.apply(new PartialCommand.Drop(List.of(held))));
    use("b.earth");
    world.link(true);
    world.settle();
    assertThat(holds("b.earth")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOnceTheDroppedNameHasFallenIdle(boolean orderHasLeft, @TempDir Path folder) {
    pass(37);
    world.network.delayMs = orderHasLeft ? 20_000 : 10;
    world.link(orderHasLeft);
    var held = new PartialCommand.HeldName(Name.of("earth"), Name.of("b.earth"));
    mars.replica.entry(() -> mars.partials.apply(new PartialCommand.Drop(List.of(held))));
    world.scheduler.runFor(2000);
    if (!orderHasLeft) {
      mars.replica.restart(folder);
    }
    world.skippedMs += 9 * Holdings.DAY_MS;
    world.scheduler.runFor(5000);
    use("b.earth");
    world.link(true);
    world.scheduler.runFor(140_000);
    assertThat(holds("b.earth")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"b.earth.", "between.earth."})
  void aMovedAliasRenewsATargetThatWasHeldAlready(String target) {
    pass(40);
    use("www.earth");
    earth.edit("earth.", "+between.earth. 60 IN CNAME b.earth.");
    earth.edit("earth.", "-" + ALIAS, "+www.earth. 60 IN CNAME " + target);
    pass(10);
    assertThat(mars.records("www.earth")).endsWith(B);
  }

  @Test
  void aUseCountsWhileTheZoneIsWhole() {
    mars.copy(earth, "earth.");
    for (int week = 0; week < 8; week++) {
      use("b.earth");
      pass(7);
    }
    assertThat(PartialRows.namesIn(mars.replica.state.store(), Name.of("earth")))
        .containsExactly(Name.of("b.earth"));
  }

  private void assertFollowedAndThenDropped() {
    String next = "b.earth. 60 IN A 192.0.2.3";
    earth.edit("earth.", "-" + B, "+" + next);
    world.scheduler.runFor(70_000);
    assertThat(mars.records("b.earth")).containsExactly(next);
    pass(48);
    assertThat(holds("b.earth")).isFalse();
    assertThat(mars.partials.names()).isZero();
    assertThat(mars.replica.state.alarms().active()).isEmpty();
  }

  private void use(String name) {
    var zones = mars.zones.snapshot();
    var answer =
        Lookup.answer(
            zones, Name.of(name), Type.A, world.clock.now(), mars.partials.usage(), _ -> {});
    assertThat(answer.status()).isEqualTo(Status.OK);
    world.scheduler.runFor(1000);
  }

  private boolean holds(String name) {
    return mars.lookUp(name).status() == Status.OK;
  }

  private void pass(int days) {
    world.settle();
    for (int day = 0; day < days; day++) {
      world.skippedMs += Holdings.DAY_MS;
      world.settle();
    }
  }
}
