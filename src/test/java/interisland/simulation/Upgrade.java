package interisland.simulation;

import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Every island is switched to the {@link NextVersion}. Faults aim at the steps of each switch. */
final class Upgrade implements Story {
  private final Trial trial;
  private final RandomGenerator random;
  private boolean calm;

  Upgrade(Trial trial, RandomGenerator random) {
    this.trial = trial;
    this.random = random;
    trial.world.sites().forEach(site -> site.hasNextVersion = true);
  }

  @Override
  public void order() {
    order(trial.layout.workload.pick(trial.world.sites()));
  }

  private void order(Site site) {
    List<Machine> voters = site.voters();
    Machine machine = voters.get(random.nextInt(voters.size()));
    if (machine.isUp() && !machine.hasSwitched()) {
      site.machines().forEach(each -> each.next.atStep = () -> aimAt(each));
      trial.referee.expect(
          machine,
          machine.gateway().orderSwitch(),
          _ -> {
            trial.referee.note(site.name() + " is ordered to switch");
            trial.world.outside.execute(() -> aimAt(machine));
          });
    }
  }

  private void aimAt(Machine machine) {
    if (!calm && random.nextInt(6) == 0) {
      trial.faults.strikeAt(machine);
    }
  }

  @Override
  public void use() {}

  /** The faults have ended. */
  void calm() {
    calm = true;
  }

  @Override
  public Optional<String> owed() {
    List<Site> waiting =
        trial.world.sites().stream()
            .filter(site -> !site.voters().stream().allMatch(Machine::hasSwitched))
            .toList();
    waiting.forEach(this::order);
    return waiting.stream().findFirst().map(site -> site.name() + " never switches");
  }
}
