package interisland.simulation;

import interisland.base.store.MemoryDisk;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * All disks of one island go back to one moment, with no restore, so its history forks. Zones move,
 * are hidden and are restored elsewhere on both branches, under the seed's faults. That island then
 * breaks most promises and cannot know it, so {@link ForkedZones} judges only what the others make
 * of it. In the end its operator does what the alarm says, and all must converge.
 */
final class Rollback {
  /** These need disks that remember, or the keys and members that the copies know. */
  private static final List<Faults.Kind> LEFT_OUT =
      List.of(Faults.Kind.OLD_DISK, Faults.Kind.MEMBER_CHANGE, Faults.Kind.KEY_ROTATION);

  /** Longer than a late message lives in an island, which would give the rollback away. */
  private static final long QUIET_MS = 2100;

  private final Trial trial;
  private final World world;
  private final SideZones zones;
  private final Site origin;
  private final ForkedZones forked;

  Rollback(Trial trial, SideZones zones) {
    this.trial = trial;
    this.zones = zones;
    world = trial.world;
    origin = zones.pick(world.sites());
    forked = new ForkedZones(zones, origin);
  }

  void play() {
    trial.faults.kinds.removeAll(LEFT_OUT);
    if (trial.stories.stream().noneMatch(Move.class::isInstance)) {
      trial.stories.add(new Move(zones));
    }
    if (trial.stories.stream().noneMatch(Filing.class::isInstance)) {
      trial.stories.add(new Filing(trial, zones, origin));
    }
    await(forked::prepare);
    world.runUntil(() -> !trial.faults.isChangingMembers(origin), 60_000);
    new Convergence(trial).await(() -> {});
    Map<Machine, MemoryDisk> copies = new LinkedHashMap<>();
    origin.machines().forEach(machine -> copies.put(machine, machine.disk.snapshot()));
    long epoch = epoch();
    trial.referee.note("the disks of " + origin.name() + " are copied");

    forked.copied();
    live();
    if (epoch() == epoch) {
      rollBack(copies);
      live();
    }
    trial.faults.heal();
    await(forked::misjudged);

    forked.adopting();

    restore(origin);
    trial.stories.add(forked);
    new Convergence(trial).await(() -> {});
  }

  private long epoch() {
    return origin.voters().getFirst().gateway().island().state().epoch();
  }

  private void rollBack(Map<Machine, MemoryDisk> copies) {
    trial.referee.note(origin.name() + " goes back to those copies");
    trial.referee.judgeOnly(
        EnumSet.of(
            Invariant.FORGOTTEN_IS_NOT_REMOVED,
            Invariant.BRANCHES_ARE_NOT_MIXED,
            Invariant.RESTORE_PASSES_EVERY_SERIAL,
            Invariant.LOAD_UNDOES_NO_UPDATE,
            Invariant.RESTORED_STAYS_SHUT,
            Invariant.NO_CRASH));
    trial.requests.stop();
    trial.faults.heal();
    origin.machines().forEach(Machine::kill);
    world.run(QUIET_MS);
    copies.forEach((machine, copy) -> machine.disk = copy);
    origin.machines().forEach(Machine::start);
    forked.rolledBack();
    trial.givenSerials.rolledBack(origin);
  }

  /** One branch. An island may be cut off meanwhile, and another than the origin restored. */
  private void live() {
    Site away = zones.pick(world.sites());
    world.space.cutOff(away.name(), zones.random.nextInt(3) == 0);
    for (long end = world.millis() + zones.random.nextInt(2000, 7000);
        world.millis() < end;
        world.run(zones.random.nextInt(60))) {
      Story story = zones.random.nextBoolean() ? forked : zones.pick(trial.stories);
      if (zones.random.nextInt(4) == 0) {
        story.order();
      } else {
        story.use();
      }
      if (zones.random.nextInt(60) == 0) {
        trial.faults.strike();
      }
    }
    world.space.cutOff(away.name(), false);
    Site other = zones.pick(world.sites());
    if (!other.equals(origin) && zones.random.nextInt(4) == 0) {
      trial.faults.heal();
      restore(other);
    }
  }

  private void restore(Site site) {
    List<Boolean> done = new ArrayList<>();
    await(
        () -> {
          if (done.isEmpty()) {
            zones.desk(site).ifPresent(desk -> trial.operator.backUp(desk, () -> done.add(true)));
          }
          return done.isEmpty() ? Optional.of(site.name() + " makes no backup") : Optional.empty();
        });
    trial.operator.restore(site);
  }

  private void await(Supplier<Optional<String>> owed) {
    long end = world.millis() + Convergence.usualMs(world);
    for (Optional<String> left = owed.get(); left.isPresent(); left = owed.get()) {
      if (world.millis() > end) {
        throw new Violation(Invariant.FORGOTTEN_IS_NOT_REMOVED, left.get());
      }
      world.run(500);
    }
  }
}
