package interisland.simulation;

import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Federation;
import interisland.origin.serial.CeilingCommand;
import interisland.origin.suffixes.Resume;
import interisland.replication.feed.FeedStatus;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The operator's last step after a restore. It comes after a drawn time, once every story has
 * repeated the orders that the backup may lack. Until then the island must serve nothing of its
 * own, take no update, and let nothing of its new epoch reach another island. That last holds until
 * it has also heard each island that it has a link with, unless the operator does not wait.
 */
final class Resumption {
  private static final long LOOK_MS = 50;
  private static final int LONGEST_WAIT_MS = 3000;
  private static final int NO_WAIT_AFTER_MS = 10_000;

  /** An island that was restored, and has yet to show that it has resumed. */
  private static final class Shut {
    final long epoch;
    final long dueAtMs;

    /** Whether an order has been given, which may have taken effect. */
    boolean ordered;

    /** Whether every lookup now shows its effect. */
    boolean done;

    /** Whether the operator has said not to wait for the neighbours. */
    boolean hurried;

    Shut(long epoch, long dueAtMs) {
      this.epoch = epoch;
      this.dueAtMs = dueAtMs;
    }
  }

  private final Trial trial;
  private final World world;
  private final Map<Site, Shut> shut = new LinkedHashMap<>();

  /** The last restore of each island that may still suspect a forgotten first site. */
  private final Map<Site, Shut> doubting = new LinkedHashMap<>();

  /** The last restore of each island that may not have published yet. */
  private final Map<Site, Shut> unpublished = new LinkedHashMap<>();

  Resumption(Trial trial) {
    this.trial = trial;
    world = trial.world;
  }

  /** The island has just been restored, in the epoch of this moment. */
  void restored(Site site) {
    if (shut.isEmpty()) {
      world.outside.schedule(LOOK_MS, this::look);
    }
    long waitMs = world.random.nextBoolean() ? 0 : world.random.nextInt(LONGEST_WAIT_MS);
    Shut state = new Shut(world.now(), world.millis() + waitMs);
    shut.put(site, state);
    doubting.put(site, state);
    unpublished.put(site, state);
    long noWaitAtMs = waitMs == 0 ? Long.MAX_VALUE : state.dueAtMs + NO_WAIT_AFTER_MS;
    watchDoubt(site, state, noWaitAtMs);
    watchPublishing(site, state, noWaitAtMs);
  }

  /** Whether names that the island's zones lack may miss. */
  boolean isInDoubt(Site site) {
    return doubting.containsKey(site);
  }

  /** Half of the operators give `--no-wait`, and late. No story adds a site. */
  private void watchDoubt(Site site, Shut state, long noWaitAtMs) {
    if (!state.equals(doubting.get(site))) {
      return;
    }
    world.outside.schedule(LOOK_MS, () -> watchDoubt(site, state, noWaitAtMs));
    Machine leader = state.done ? site.leader().filter(Machine::serves).orElse(null) : null;
    if (leader == null) {
      return;
    }
    var island = leader.gateway().island();
    if (!island.directory().awaitsFirstSite()) {
      trial.referee.expect(
          leader,
          leader.gateway().fence().readAtLeast(island.state().view().position()),
          _ -> doubting.remove(site, state));
    } else if (world.millis() >= noWaitAtMs) {
      trial.referee.expect(
          leader, island.state().propose(new DirectoryCommand.NoFirstSite()), _ -> {});
    }
  }

  private void watchPublishing(Site site, Shut state, long noWaitAtMs) {
    if (!state.equals(unpublished.get(site))) {
      return;
    }
    world.outside.schedule(LOOK_MS, () -> watchPublishing(site, state, noWaitAtMs));
    Machine leader = site.leader().filter(Machine::serves).orElse(null);
    if (leader == null) {
      return;
    }
    var island = leader.gateway().island();
    if (!island.suffixes().isPaused()) {
      unpublished.remove(site);
      Federation known = island.directory().federation();
      for (String other : known.islands()) {
        trial.referee.require(
            state.hurried
                || !hasContact(known, site.name(), other)
                || !hasContact(known, other, site.name())
                || island.transport().heardAt(other) >= state.epoch,
            Invariant.RESTORED_STAYS_SHUT,
            () -> site.name() + " publishes without hearing " + other);
      }
    } else if (state.done && world.millis() >= noWaitAtMs) {
      state.hurried = true;
      var order = new Resume(List.of(), List.of(), true);
      trial.referee.expect(leader, island.state().propose(order), _ -> {});
    }
  }

  private static boolean hasContact(Federation known, String from, String to) {
    return known.contacts().stream().anyMatch(it -> it.from().equals(from) && it.to().equals(to));
  }

  /** Whether the island's own names may miss. */
  boolean isAwaited(Site site) {
    return shut.containsKey(site);
  }

  /** The island has acknowledged an update. */
  void saved(Site site) {
    Shut state = shut.get(site);
    require(state == null || state.ordered, () -> site.name() + " took an update");
  }

  private void look() {
    shut.forEach(this::look);
    shut.values().removeIf(state -> state.done);
    if (!shut.isEmpty()) {
      world.outside.schedule(LOOK_MS, this::look);
    }
  }

  private void look(Site site, Shut state) {
    if (!state.ordered) {
      world.machines().filter(Machine::serves).forEach(machine -> judge(machine, site, state));
    }
    Machine leader = site.leader().filter(Machine::serves).orElse(null);
    if (leader == null || world.millis() < state.dueAtMs) {
      return;
    }
    var island = leader.gateway().island();
    if (state.ordered && !island.suffixes().awaitsFirstOrder()) {
      trial.referee.expect(
          leader,
          leader.gateway().fence().readAtLeast(island.state().view().position()),
          _ -> state.done = true);
    } else if (trial.stories.stream().allMatch(story -> story.repeatOrders(site))) {
      state.ordered = true;
      trial.referee.note(leader + " resumes");
      trial.referee.expect(leader, island.state().propose(new CeilingCommand.PassAgain()), _ -> {});
      trial.referee.expect(leader, island.state().propose(Resume.ALL), _ -> {});
    }
  }

  private void judge(Machine machine, Site restored, Shut state) {
    var island = machine.gateway().island();
    for (Zone zone : island.state().view().zones().all()) {
      if (!zone.info().origin().equals(restored.name())) {
        continue;
      }
      if (machine.site.equals(restored)) {
        Answer answer = SideZones.lookUp(machine, zone.apex());
        require(answer.status() == Answer.Status.MISS, () -> machine + " serves " + zone.apex());
      } else {
        require(zone.head().epoch() != state.epoch, () -> machine + " has got " + zone.apex());
      }
    }
    for (FeedStatus.Origin origin : island.feeds().status().origins()) {
      require(
          !origin.origin().equals(restored.name())
              || !Long.valueOf(state.epoch).equals(origin.offeredEpoch()),
          () -> machine + " was offered the new epoch of " + restored.name());
    }
  }

  private void require(boolean holds, Supplier<String> otherwise) {
    trial.referee.require(
        holds, Invariant.RESTORED_STAYS_SHUT, () -> otherwise.get() + " before `resume`");
  }
}
