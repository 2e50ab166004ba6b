package interisland.simulation;

import interisland.dtn.directory.DirectoryCommand;
import java.util.ArrayList;
import java.util.List;

/**
 * A zone {@linkplain Move moves} many times in a row while islands are cut off. In most runs one or
 * two of them are restored meanwhile, from backups that lack deeds which they took or signed.
 */
final class Shuffle {
  /** A restored island trusts the clocks, and must still have a key that the others know. */
  private static final List<Faults.Kind> BAR_RESTORES =
      List.of(Faults.Kind.CLOCK_JUMP, Faults.Kind.ISLAND_CLOCK_JUMP, Faults.Kind.KEY_ROTATION);

  private final Trial trial;
  private final World world;
  private final SideZones zones;
  private final Story move;

  Shuffle(Trial trial, SideZones zones) {
    this.trial = trial;
    this.zones = zones;
    world = trial.world;
    if (trial.stories.stream().noneMatch(Move.class::isInstance)) {
      trial.stories.add(new Move(zones));
    }
    move = trial.stories.stream().filter(Move.class::isInstance).findAny().orElseThrow();
  }

  void play() {
    new Convergence(trial).await(() -> {});
    boolean mayRestore = trial.faults.kinds.stream().noneMatch(BAR_RESTORES::contains);
    for (int round = 0; round < 2; round++) {
      Site site = zones.pick(world.sites());
      List<Boolean> backedUp = new ArrayList<>();
      shuffle();
      zones.desk(site).ifPresent(desk -> trial.operator.backUp(desk, () -> backedUp.add(true)));
      shuffle();
      if (trial.faults.kinds.contains(Faults.Kind.KEY_ROTATION)) {
        retireKeys();
      }
      if (mayRestore && !backedUp.isEmpty() && zones.random.nextInt(4) > 0) {
        trial.operator.restore(site);
      }
    }
    shuffle();
  }

  /** Each island drops the copies that its old key sealed, a first copy among them. */
  private void retireKeys() {
    for (Site site : world.sites()) {
      zones.order(site, new DirectoryCommand.Retire(false));
    }
  }

  private void shuffle() {
    Site away = zones.pick(world.sites());
    world.space.cutOff(away.name(), zones.random.nextInt(3) == 0);
    for (long end = world.millis() + zones.random.nextInt(500, 5000);
        world.millis() < end;
        world.run(zones.random.nextInt(80))) {
      if (zones.random.nextBoolean()) {
        move.order();
      } else {
        move.use();
      }
    }
    world.space.cutOff(away.name(), false);
  }
}
