package interisland.simulation;

import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.plan.Contact;
import interisland.federation.trust.CheapCurves;
import interisland.node.config.Scenario.NoisyContact;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Cuts the last island off for over a year. Its plan ends, its bundles expire, unused names and
 * answered tickets go, and both sides rotate their keys. Clients carry on everywhere.
 */
final class Exile {
  /** Short enough for every inbox to be read before its answers expire. */
  private static final long STEP_MS = 20 * World.DAY;

  private static final int STEPS = 19;
  private static final long NEW_PLAN_MS = 1000 * World.DAY;

  private final Trial trial;
  private final World world;
  private final Site home;
  private final Site exile;

  Exile(Trial trial) {
    this.trial = trial;
    world = trial.world;
    home = world.sites().getFirst();
    exile = world.sites().getLast();
  }

  void play() {
    new Convergence(trial).await(() -> {});
    trial.referee.note(exile.name() + " is cut off");
    trial.requests.namesMayGo = true;
    world.space.cutOff(exile.name(), true);
    List<NoisyContact> extended =
        trial.layout.blueprint.contacts.stream().map(Exile::extend).toList();
    world.space.open(extended);
    order(
        home,
        new DirectoryCommand.SetPlan(extended.stream().map(NoisyContact::contact).toList(), false));
    trial.operator.rotateKey(home.voters().getFirst());
    trial.operator.rotateKey(exile.voters().getFirst());
    trial.load(4000, false);
    for (int step = 0; step < STEPS; step++) {
      passTime();
    }
    long stale = trial.hosts(exile).answers.stale;
    trial.referee.note(exile.name() + " is back, having given " + stale + " stale answers");
    world.space.cutOff(exile.name(), false);
    converge();

    // The old keys are retired 45 days after all have the new.
    IntStream.range(0, 3).forEach(_ -> passTime());
    converge();
    for (Site site : List.of(home, exile)) {
      var status = site.voters().getFirst().gateway().island().directory().status();
      if (status.keys().contains(CheapCurves.key(site.name()).publicKey().text())) {
        throw new Violation(
            Invariant.PROGRESS, site.name() + " never retires its first key: " + status);
      }
    }
  }

  private void passTime() {
    world.sites().forEach(site -> trial.hosts(site).holders.collect(site.voters().getFirst()));
    trial.stories.forEach(Story::collect);
    world.run(50);
    world.skip(STEP_MS);
    trial.load(500, false);
  }

  /** After so long a silence, parties try again only hours apart, so the hours are hurried. */
  private void converge() {
    long[] polls = {0};
    new Convergence(trial).await(() -> world.skip(++polls[0] % 10 == 0 ? World.HOUR : 0));
  }

  private void order(Site site, DirectoryCommand command) {
    world.await(site.voters().getFirst().gateway().island().state().propose(command));
  }

  private static NoisyContact extend(NoisyContact noisy) {
    Contact old = noisy.contact();
    long end = World.START + NEW_PLAN_MS;
    return new NoisyContact(
        new Contact(
                old.from(),
                old.to(),
                old.startMs(),
                old.everyMs() == 0 ? end : old.endMs(),
                old.everyMs(),
                old.bitsPerSecond(),
                old.delayMs(),
                old.endDelayMs(),
                end)
            .on(old.channelOrOnly()),
        noisy.noise());
  }
}
