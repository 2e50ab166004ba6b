package interisland.simulation;

import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks that no island takes another's word for later than the last datagram that left there,
 * unless its own clocks have been wrong.
 */
final class Freshness {
  /** Gateways count elapsed time from when each heard of it, so they differ by a commit. */
  private static final long COUNTS_DIFFER_MS = 1000;

  private final Trial trial;
  private final World world;
  private final Set<Site> misled = new HashSet<>();

  Freshness(Trial trial) {
    this.trial = trial;
    world = trial.world;
    world.outside.repeat(
        20,
        () ->
            world
                .machines()
                .filter(each -> each.clockErrorMs != 0)
                .forEach(each -> misled.add(each.site)));
    world.outside.repeat(
        200,
        () ->
            world
                .machines()
                .filter(each -> each.isUp() && !misled.contains(each.site))
                .forEach(this::look));
  }

  private void look(Machine machine) {
    Zones zones = machine.gateway().island().state().view().zones();
    for (Site origin : world.sites()) {
      if (!origin.equals(machine.site)) {
        long limit =
            world.space.lastDeparture(origin.name()) + (long) (COUNTS_DIFFER_MS * world.speed);
        for (String source : List.of(origin.name(), ZoneInfo.replySource(origin.name()))) {
          long excessMs = zones.confirmedAt(source) - limit;
          trial.referee.require(
              excessMs <= 0,
              Invariant.AGE_TRUSTS_NO_OTHER_CLOCK,
              () -> machine + " dates " + source + " at least " + excessMs + " ms too late");
        }
      }
    }
  }

  /**
   * All but one island set their clocks forward. Their messages for that one then wait behind a cut
   * that no plan shows, and only those that lie at relays and hubs come through.
   */
  void playFastClocks() {
    new Convergence(trial).await(() -> {});
    Site origin = world.sites().getFirst();
    Site reader = world.sites().getLast();
    List<Machine> fast = world.machines().filter(each -> !each.site.equals(reader)).toList();
    long errorMs = world.random.nextLong(10 * World.HOUR, 30 * World.HOUR);
    trial.referee.note(reader.name() + " is cut off, and all other clocks gain " + errorMs);
    trial.faults.mostClockErrorMs = Math.max(trial.faults.mostClockErrorMs, errorMs);
    world.space.cutOff(reader.name(), true);
    fast.forEach(each -> each.clockErrorMs = errorMs);
    trial.load(4000, false);
    world.space.cutOff(origin.name(), true);
    world.run(2000);
    world.skip(20 * World.HOUR);
    world.space.cutOff(reader.name(), false);
    world.space.cutOff(origin.name(), true);
    world.run(10_000);

    trial.referee.note("the clocks and the links are right again");
    fast.forEach(each -> each.clockErrorMs = 0);
    world.space.cutOff(origin.name(), false);
  }
}
