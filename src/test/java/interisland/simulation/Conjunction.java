package interisland.simulation;

import interisland.dns.ZonePattern;
import interisland.federation.plan.Routes;
import interisland.node.gateway.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.ticket.Question;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.xbill.DNS.Type;

/** An origin is cut off, and an island behind a hub must get from that hub what it holds. */
final class Conjunction {
  private record Chain(ZoneModel zone, Site hub, Site outpost) {}

  private final Trial trial;
  private final World world;

  Conjunction(Trial trial) {
    this.trial = trial;
    world = trial.world;
  }

  void play() {
    new Convergence(trial).await(() -> {});
    List<Chain> chains = chains();
    if (chains.isEmpty()) {
      return;
    }
    Chain chain = trial.layout.workload.pick(chains);
    var subscribe = new FeedCommand.Subscribe(List.of(new ZonePattern(chain.zone.apex)));
    world.await(island(chain.hub).state().propose(subscribe));
    // A hub keeps no spare copy for a day after its disk was nearly full a second time.
    world.sites().forEach(site -> trial.hosts(site).holders.collect(site.voters().getFirst()));
    world.run(50);
    world.skip(World.DAY);
    // The second wait is for a spare copy that had to be asked for.
    new Convergence(trial).await(() -> {});
    new Convergence(trial).await(() -> {});

    String origin = chain.zone.origin;
    trial.referee.note(origin + " is cut off from " + chain.outpost.name());
    world.space.cutOff(origin, true);
    // An outpost that has lately gone round its hub waits before it joins it again.
    String source = island(chain.outpost).partials().sourceOfEach().get(origin);
    if (chain.hub.name().equals(source)) {
      askInTheCut(chain);
    }
    world.await(island(chain.outpost).state().propose(subscribe));
    if (!world.runUntil(() -> showsWhole(chain), Convergence.usualMs(world))) {
      throw new Violation(
          Invariant.HUB_GIVES_FIRST_COPY,
          chain.outpost.name() + " never gets " + chain.zone.apex + " from " + chain.hub.name());
    }
    world.space.cutOff(origin, false);
  }

  private void askInTheCut(Chain chain) {
    Machine machine = chain.outpost.voters().getFirst();
    Question question =
        new Question(Workload.below("asked-in-a-cut", chain.zone.apex), Type.A, false);
    trial.hosts(chain.outpost).ask(machine, question, 0);
    BooleanSupplier answered =
        () -> {
          Zones zones = island(chain.outpost).state().view().zones();
          Answer answer = Hosts.lookUp(machine, zones, question);
          return answer.status() != Answer.Status.MISS || answer.missesTarget();
        };
    if (!world.runUntil(answered, Convergence.usualMs(world))) {
      throw new Violation(
          Invariant.HUB_ANSWERS_IN_A_CUT,
          chain.outpost.name() + " never gets " + question + " from " + chain.hub.name());
    }
  }

  private List<Chain> chains() {
    Routes routes = island(world.sites().getFirst()).directory().routes();
    List<String> islands = world.sites().stream().map(Site::name).toList();
    List<Chain> chains = new ArrayList<>();
    for (ZoneModel zone : trial.layout.model.zones) {
      for (Site outpost : world.sites()) {
        Optional<String> hub = routes.upstream(zone.origin, outpost.name(), islands::contains);
        hub.filter(name -> !name.equals(zone.origin))
            .ifPresent(name -> chains.add(new Chain(zone, world.site(name), outpost)));
      }
    }
    return chains;
  }

  private static boolean showsWhole(Chain chain) {
    Zone held = island(chain.outpost).state().view().zones().get(chain.zone.apex);
    return held != null && held.whole() && !held.info().withheld();
  }

  private static Island island(Site site) {
    return site.voters().getFirst().gateway().island();
  }
}
