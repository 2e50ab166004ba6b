package interisland.simulation;

import interisland.dns.ZonePattern;
import interisland.federation.plan.Routes;
import interisland.node.gateway.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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
    // The second wait is for a spare copy that had to be asked for.
    new Convergence(trial).await(() -> {});
    new Convergence(trial).await(() -> {});

    trial.referee.note(chain.zone.origin + " is cut off from " + chain.outpost.name());
    world.space.cutOff(chain.zone.origin, true);
    world.await(island(chain.outpost).state().propose(subscribe));
    if (!world.runUntil(() -> showsWhole(chain), Convergence.usualMs(world))) {
      throw new Violation(
          Invariant.HUB_GIVES_FIRST_COPY,
          chain.outpost.name() + " never gets " + chain.zone.apex + " from " + chain.hub.name());
    }
    world.space.cutOff(chain.zone.origin, false);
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
