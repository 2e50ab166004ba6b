package interisland.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Gateways fail in turn, faster than they get their views back. A minority falls behind. Of the
 * others, one keeps its view, and the rest start again with a state loop that does not move, so
 * that they have a floor at most.
 *
 * <p>Those floors must be enough for the gateway with the view to answer, for itself and for them.
 * They must also stop the minority from showing its old views.
 */
final class Turns {
  /** Time for an election, and for a question about the floor to be asked again. */
  private static final long FLOOR_MS = 3000;

  private final Trial trial;
  private final World world;

  Turns(Trial trial) {
    this.trial = trial;
    world = trial.world;
  }

  void play() {
    new Convergence(trial).await(() -> {});
    List<Site> sites =
        world.sites().stream()
            .filter(site -> site.voters().size() >= 3 && !trial.faults.isChangingMembers(site))
            .toList();
    if (!sites.isEmpty()) {
      Site site = trial.layout.workload.pick(sites);
      strike(site, true);
      new Convergence(trial).await(() -> {});
      strike(site, false);
    }
  }

  /**
   * Plays it once.
   *
   * @param forLong if not, the minority is back before it has noticed, and can give floors itself
   */
  private void strike(Site site, boolean forLong) {
    List<Machine> voters = new ArrayList<>(site.voters());
    Collections.shuffle(voters, world.random);
    List<Machine> majority = voters.subList(0, voters.size() / 2 + 1);
    List<Machine> behind = voters.subList(majority.size(), voters.size());
    Machine withView = majority.getFirst();
    List<Machine> returning = majority.subList(1, majority.size());
    Hosts hosts = trial.hosts(site);
    ZoneModel own =
        trial.layout.model.zones.stream()
            .filter(zone -> zone.origin.equals(site.name()))
            .findFirst()
            .orElseThrow();
    hosts.availability.networkFault(1);

    trial.referee.note(behind + " fall behind, and " + returning + " start without a view");
    for (Machine machine : behind) {
      machine.stallState();
      site.isolate(machine);
    }
    if (forLong) {
      trial.load(2000, false);
      restartWithoutViews(returning);
      world.run(FLOOR_MS);
      majority.forEach(machine -> hosts.askLocal(machine, () -> true));
      trial.load(500, false);
    } else {
      trial.histories.write(withView, own, 0, () -> {});
      world.run(150);
      hosts.race(own);
      world.run(10);
    }

    trial.referee.note(returning + " start again, and the fence of " + withView + " is silent");
    withView.stallFence();
    returning.forEach(Machine::kill);
    world.run(10);
    site.lan.heal();
    restartWithoutViews(returning);
    if (!forLong) {
      behind.forEach(Machine::resume);
    }
    for (int ms = 0; ms < FLOOR_MS; ms += 100) {
      trial.load(100, false);
      hosts.race(own);
    }

    voters.forEach(Machine::resume);
    hosts.availability.networkFault(-1);
  }

  private static void restartWithoutViews(List<Machine> machines) {
    for (Machine machine : machines) {
      machine.kill();
      machine.start();
      machine.stallState();
    }
  }
}
