package interisland.simulation;

import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.plan.Contact;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Ends a seed whose daily caps bind. Clients go on for some days, and all must converge under the
 * caps. Then a new plan lifts the caps. That plan must itself cross the capped links.
 */
final class Rationing {
  /** A cap counts any 24 hours, by whole hours. */
  private static final long DAY_MS = World.DAY + World.HOUR;

  private static final int LOADED_DAYS = 2;
  private static final int DAYS_TO_CONVERGE = 30;
  private static final long PLAYED_OF_A_DAY_MS = 30_000;
  private static final int DAYS_FOR_THE_PLAN = 10;

  private final Trial trial;
  private final World world;

  Rationing(Trial trial) {
    this.trial = trial;
    world = trial.world;
  }

  void play() {
    for (int day = 0; day < LOADED_DAYS; day++) {
      trial.load(3000, false);
      world.skip(DAY_MS);
    }
    Site home = world.sites().getFirst();
    if (!world.runUntil(
        () -> home.voters().stream().allMatch(Machine::serves), Convergence.usualMs(world))) {
      throw new Violation(Invariant.PROGRESS, home.name() + " does not serve");
    }
    converge();
    trial.referee.note("the caps are lifted");
    for (Site site : world.sites()) {
      liftWhen(
          site.name(),
          () -> site.machines().stream().anyMatch(each -> each.isUp() && isUncapped(plan(each))));
    }
    for (Orbiter relay : world.relays()) {
      liftWhen(relay.name, () -> isUncapped(relay.plan()));
    }
    var lift =
        new DirectoryCommand.SetPlan(
            plan(home).stream().map(each -> each.capped(0)).toList(), false);
    world.await(home.voters().getFirst().gateway().island().state().propose(lift));
    for (int day = 0; !world.runUntil(this::isLifted, 10_000); day++) {
      if (day == DAYS_FOR_THE_PLAN) {
        throw new Violation(Invariant.PROGRESS, "a new plan never crosses the capped links");
      }
      world.skip(DAY_MS);
    }
  }

  private void converge() {
    Convergence convergence = new Convergence(trial);
    for (int day = 0; ; day++) {
      Optional<Violation> owed = convergence.owedUnderCaps(PLAYED_OF_A_DAY_MS);
      if (owed.isEmpty()) {
        return;
      } else if (day == DAYS_TO_CONVERGE) {
        throw new Violation(owed.get(), "the caps are still on");
      }
      trial.referee.note("a day passes, as " + owed.get().getMessage());
      world.skip(DAY_MS);
    }
  }

  /** A party is held to its caps until it has the new plan. */
  private void liftWhen(String party, BooleanSupplier heard) {
    world.space.capsOf(party).forEach(caps -> caps.lifted = heard);
  }

  private boolean isLifted() {
    return world.sites().stream().allMatch(site -> isUncapped(plan(site)));
  }

  private static boolean isUncapped(List<Contact> plan) {
    return plan.stream().allMatch(contact -> contact.maxBytesPerDay() == 0);
  }

  private static List<Contact> plan(Site site) {
    return plan(site.voters().getFirst());
  }

  private static List<Contact> plan(Machine machine) {
    return machine.gateway().island().directory().federation().contacts();
  }
}
