package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.consensus.Member;
import interisland.dns.ZonePattern;
import interisland.feed.FeedCommand;
import interisland.feed.FeedStatus;
import interisland.gateway.Restoration;
import interisland.store.Folders;
import interisland.store.MemoryDisk;
import interisland.trust.CheapCurves;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives the orders that people would: subscriptions, backups, restores and adoptions. */
final class Operator {
  private static final int MAX_RESTORES = 3;

  private final Trial trial;
  private final World world;
  private final Map<Site, Path> backups = new HashMap<>();
  private int restores;

  Operator(Trial trial) {
    this.trial = trial;
    world = trial.world;
    world.outside.repeat(700, this::adopt);
  }

  void changeSubscription(Machine through) {
    if (through.serves()) {
      var island = through.gateway().island();
      List<ZonePattern> held = island.feeds().status().patterns();
      ZoneModel zone = trial.layout.workload.pick(trial.layout.model.zones);
      FeedCommand order =
          switch (world.random.nextInt(6)) {
            case 0 -> new FeedCommand.Refill(zone.apex);
            case 1 -> new FeedCommand.Dismiss(zone.origin);
            case 2, 3 ->
                new FeedCommand.Unsubscribe(
                    held.isEmpty() ? held : List.of(trial.layout.workload.pick(held)));
            default -> new FeedCommand.Subscribe(List.of(trial.layout.drawPattern()));
          };
      trial.referee.note(order.toString());
      if (!(order instanceof FeedCommand.Subscribe)) {
        trial.histories.copiesMaySkip = true;
        trial.requests.namesMayGo = true;
      }
      trial.referee.expect(through, island.state().propose(order), _ -> {});
    }
  }

  /** Returns whether the island was restored: from its backup, or from this lone survivor. */
  boolean backUpOrRestore(Machine machine) {
    Site site = machine.site;
    if (restores == MAX_RESTORES) {
      return false;
    }
    if (backups.containsKey(site)) {
      restore(site, requireNonNull(backups.get(site)), site.voters());
      return true;
    }
    if (machine.serves() && machine.disk.freeBytes() > 0 && world.random.nextInt(4) == 0) {
      site.machines().forEach(Machine::kill);
      restore(
          site,
          copy(Restoration.salvage(site.name(), machine.disk, CheapCurves.INSTANCE).checkpoint()),
          List.of(machine));
      return true;
    }
    if (machine.serves()) {
      trial.referee.expect(
          machine,
          machine.gateway().cluster().pinCheckpoint(),
          pinned -> {
            try (pinned) {
              backups.put(site, copy(pinned.folder()));
              trial.referee.note(machine + " is backed up");
            }
          });
    }
    return false;
  }

  private static Path copy(Path checkpoint) {
    Path copy = new MemoryDisk().root().resolve("backup");
    Folders.copy(checkpoint, copy);
    return copy;
  }

  private void restore(Site site, Path checkpoint, List<Machine> onto) {
    trial.referee.note(site.name() + " is restored onto " + onto);
    for (Machine machine : site.machines()) {
      machine.kill();
      machine.disk = new MemoryDisk();
    }
    world.skip(1);
    List<Member> founders = onto.stream().map(machine -> machine.member).toList();
    var restoration =
        new Restoration(
            site.name(),
            world.now(),
            founders,
            Restoration.leapAfter(++restores * World.HOUR),
            Map.of());
    var outcomes =
        onto.stream()
            .map(machine -> restoration.found(machine.disk, checkpoint, CheapCurves.INSTANCE))
            .toList();
    for (Restoration.Renewed renewed : outcomes.getFirst().zones()) {
      ZoneModel zone = trial.layout.model.zone(renewed.apex());
      zone.restore(world.now(), requireNonNull(zone.withSerial(renewed.before())), renewed.after());
    }
    site.refounded(founders);
    trial.hosts(site).holders.restored();
    trial.histories.copiesMaySkip = true;
    trial.requests.namesMayGo = true;
    onto.forEach(Machine::start);
  }

  /** Adopts each new epoch that an island says is on offer. */
  private void adopt() {
    for (Site site : restores == 0 ? List.<Site>of() : world.sites()) {
      site.leader()
          .filter(Machine::serves)
          .ifPresent(
              leader -> {
                var island = leader.gateway().island();
                for (FeedStatus.Origin origin : island.feeds().status().origins()) {
                  if (origin.offeredEpoch() != null) {
                    trial.referee.note(
                        leader + " adopts " + origin.origin() + " " + origin.offeredEpoch());
                    trial.referee.expect(
                        leader,
                        island.state().propose(new FeedCommand.Adopt(origin.origin())),
                        _ -> {});
                  }
                }
              });
    }
  }
}
