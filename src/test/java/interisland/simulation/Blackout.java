package interisland.simulation;

import interisland.dns.Name;
import interisland.dtn.directory.DirectoryCommand;
import interisland.replication.feed.model.FeedCommand;
import interisland.ticket.Question;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer;
import java.util.ArrayList;
import java.util.List;
import org.xbill.DNS.Type;

/**
 * An island is salvaged or restored while it is cut off, resumed, and told to serve what it holds.
 * Every name that it had fetched must still be answered.
 */
final class Blackout {
  /** Longer than any datagram is on its way. */
  private static final long QUIET_MS = 2000;

  private final Trial trial;
  private final World world;
  private final Site site;

  Blackout(Trial trial) {
    this.trial = trial;
    world = trial.world;
    site = trial.layout.workload.pick(world.sites());
  }

  void play() {
    new Convergence(trial).await(() -> {});
    trial.referee.note(site.name() + " is cut off");
    world.space.cutOff(site.name(), true);
    world.run(QUIET_MS);
    Machine survivor = trial.layout.workload.pick(site.voters());
    List<Question> fetched = fetched(survivor);
    if (!(world.random.nextBoolean() && trial.operator.salvage(survivor))) {
      List<Boolean> done = new ArrayList<>();
      require(world.runUntil(survivor::serves, 30_000), survivor + " does not serve");
      trial.operator.backUp(survivor, () -> done.add(true));
      require(world.runUntil(() -> !done.isEmpty(), 30_000), survivor + " makes no backup");
      trial.operator.restore(site);
    }
    require(world.runUntil(survivor::serves, 30_000), survivor + " does not serve again");
    require(
        world.runUntil(() -> !trial.resumption.isAwaited(site), 30_000),
        site.name() + " cannot resume without its link");
    for (Site origin : world.sites()) {
      var order = new FeedCommand.ServeStale(origin.name());
      trial.referee.expect(survivor, survivor.gateway().island().state().propose(order), _ -> {});
    }
    world.run(QUIET_MS);

    List<Question> doubted = fetched.stream().filter(each -> isDoubted(survivor, each)).toList();
    fetched.removeAll(doubted);
    requireAnswers(survivor, fetched);
    if (!doubted.isEmpty()) {
      trial.referee.note(survivor + " is told that no site has joined");
      var order = new DirectoryCommand.NoFirstSite();
      trial.referee.expect(survivor, survivor.gateway().island().state().propose(order), _ -> {});
      world.run(QUIET_MS);
      requireAnswers(survivor, doubted);
    }
    trial.load(1000, false);
    world.space.cutOff(site.name(), false);
  }

  /**
   * Whether a held alias leads to an own name that does not exist, and may be a forgotten first
   * site's. That may miss until `resume --no-wait`, which needs no link.
   */
  private boolean isDoubted(Machine machine, Question question) {
    var island = machine.gateway().island();
    Answer answer = SideZones.lookUp(machine, question.name());
    Zone zone = island.state().view().zones().enclosing(answer.last());
    Verdict verdict = zone == null ? null : zone.verdict(answer.last());
    return answer.missesTarget()
        && island.directory().awaitsFirstSite()
        && zone != null
        && zone.info().origin().equals(site.name())
        && verdict != null
        && verdict.kind() == Verdict.Kind.ABSENT;
  }

  private void requireAnswers(Machine survivor, List<Question> questions) {
    Answers answers = trial.hosts(site).answers;
    Answers.Before before = answers.begin();
    for (Question question : questions) {
      Answer answer = SideZones.lookUp(survivor, question.name());
      if (answer.status() == Answer.Status.MISS) {
        throw new Violation(
            Invariant.NOTHING_IS_THROWN_AWAY, survivor + " no longer has " + answer.chain());
      }
      answers.judge(survivor, before, question, Reply.of(answer));
    }
  }

  private List<Question> fetched(Machine machine) {
    List<Question> fetched = new ArrayList<>();
    for (Zone zone : machine.gateway().island().state().view().zones().all()) {
      if (!zone.whole() && trial.layout.model.has(zone.apex())) {
        for (Name name : zone.names()) {
          if (SideZones.lookUp(machine, name).status() != Answer.Status.MISS) {
            fetched.add(new Question(name, Type.A, false));
          }
        }
      }
    }
    return fetched;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Violation(Invariant.PROGRESS, otherwise);
    }
  }
}
