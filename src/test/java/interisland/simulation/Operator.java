package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.base.store.Folders;
import interisland.base.store.MemoryDisk;
import interisland.cluster.state.Command;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.plan.Contact;
import interisland.federation.trust.CheapCurves;
import interisland.federation.trust.PartyKey;
import interisland.node.config.Scenario.NoisyContact;
import interisland.node.gateway.Restoration;
import interisland.origin.serial.CeilingCommand;
import interisland.origin.serial.CeilingCommand.Jump;
import interisland.origin.serial.Ceilings;
import interisland.origin.serial.Rewind;
import interisland.replication.feed.FeedStatus;
import interisland.replication.feed.model.FeedCommand;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives the orders that people would: subscriptions, plans, keys, backups, restores and adoptions.
 */
final class Operator {
  private static final int MAX_RESTORES = 3;

  /** A lone gateway logs the time only so often, and looks at its clock only so often. */
  private static final long LONE_REST_MS = 5 * World.MINUTE;

  private static final int CLOCK_LOOK_MS = 500;

  /** It holds at least these tickets. */
  private record Backup(
      Path checkpoint, Bars.Place taken, Set<String> tickets, int number, boolean lone) {}

  private final Trial trial;
  private final World world;
  private final Map<Site, Backup> backups = new HashMap<>();
  private @Nullable List<NoisyContact> shortcut;
  private int restores;
  private int begun;

  Operator(Trial trial) {
    this.trial = trial;
    world = trial.world;
    world.outside.repeat(700, this::adopt);
    world.outside.repeat(4300, this::answerCeilings);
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
      trial.requests.namesMayGo |= !(order instanceof FeedCommand.Subscribe);
      if (order instanceof FeedCommand.Dismiss dismiss) {
        trial.histories.continuity.moving.values().forEach(MovedSerials::maySkip);
        // The dismissed island loses its history, and so may any that it is a hub for.
        trial.histories.continuity.historyMayBeGone(
            (at, origin) -> !at.equals(through.site.name()) && !origin.equals(dismiss.island()));
      }
      if (order instanceof FeedCommand.Refill) {
        trial.histories.continuity.refilled.add(zone.apex);
      }
      order(through, order);
    }
  }

  /** The authority adds a link to the plan, or takes it away again, which moves the hubs. */
  void changePlan() {
    if (shortcut == null) {
      shortcut = trial.layout.drawShortcut();
      world.space.open(shortcut);
    }
    List<Contact> plan = new ArrayList<>(world.federation().contacts());
    if (world.random.nextInt(3) > 0) {
      shortcut.forEach(noisy -> plan.add(noisy.contact()));
    }
    trial.requests.namesMayGo = true; // a hub that is no longer one gives up whole zones
    trial.referee.note("the plan has " + plan.size() + " contacts");
    order(
        trial.layout.workload.pick(world.sites().getFirst().machines()),
        new DirectoryCommand.SetPlan(plan, false));
  }

  void rotateKey(Machine through) {
    PartyKey key = PartyKey.generate(CheapCurves.INSTANCE, world.random);
    trial.requests.addKey(through.site.name(), key);
    order(through, new DirectoryCommand.Rotate(key.privateText()));
  }

  /** An order may be refused or lost. */
  private void order(Machine through, Command<?> command) {
    if (through.serves()) {
      trial.referee.expect(through, through.gateway().island().state().propose(command), _ -> {});
    }
  }

  /** Returns whether the island was restored: from its backup, or from this lone survivor. */
  boolean backUpOrRestore(Machine machine) {
    Site site = machine.site;
    if (restores == MAX_RESTORES) {
      return false;
    }
    if (backups.containsKey(site)) {
      restore(site);
      return true;
    }
    if (machine.serves() && machine.disk.freeBytes() > 0 && world.random.nextInt(4) == 0) {
      return salvage(machine);
    }
    if (machine.serves()) {
      backUp(machine, () -> {});
    }
    return false;
  }

  void backUp(Machine machine, Runnable done) {
    give(machine, new CeilingCommand.BackingUp(), _ -> takeTurn(machine, done));
  }

  /** It takes any other caller for silent, even one that is still at work. */
  private void takeTurn(Machine machine, Runnable done) {
    Ceilings.Reset reset = machine.gateway().island().ceilings().awaitedReset();
    if (reset == null) {
      save(machine, done);
    } else if (reset.signsOfLife() > 0) {
      give(machine, new CeilingCommand.Abandon(reset.round()), _ -> takeTurn(machine, done));
    } else {
      trial.givenSerials.superseding(machine.site);
      finish(machine, reset.round(), done);
    }
  }

  private void finish(Machine machine, long round, Runnable done) {
    give(
        machine,
        new CeilingCommand.Saving(round),
        _ ->
            save(
                machine,
                () -> give(machine, new CeilingCommand.Superseded(round), _ -> done.run())));
  }

  /** The steps of `backup --supersede`. A fault may end it at any of them. */
  void supersede(Machine machine, List<Jump> jumps) {
    trial.referee.note(machine + " supersedes its backups, for " + jumps);
    trial.givenSerials.superseding(machine.site);
    give(
        machine,
        new CeilingCommand.Supersede(jumps),
        round -> {
          give(machine, new CeilingCommand.Alive(round), _ -> {});
          world.outside.schedule(
              300,
              () -> {
                if (machine.serves()) {
                  finish(machine, round, () -> {});
                }
              });
        });
  }

  private void give(Machine machine, CeilingCommand command, Consumer<Long> then) {
    trial.referee.expect(machine, machine.gateway().island().state().propose(command), then);
  }

  /** Slowly, so that an island is often restored twice from one backup. */
  private void answerCeilings() {
    for (Site site : world.sites()) {
      site.leader()
          .filter(Machine::serves)
          .filter(
              leader ->
                  leader.alarms().active().stream()
                      .anyMatch(alarm -> alarm.kind().equals("serial-ceiling")))
          .ifPresent(leader -> supersede(leader, List.of()));
    }
  }

  private void save(Machine machine, Runnable done) {
    int number = ++begun;
    Set<String> tickets = trial.hosts(machine.site).holders.kept();
    trial.referee.expect(
        machine,
        machine.gateway().cluster().pinCheckpoint(),
        pinned -> {
          try (pinned) {
            var taken =
                new Bars.Place(machine.gateway().island().state().epoch(), pinned.position());
            backups.merge(
                machine.site,
                new Backup(copy(pinned.folder()), taken, tickets, number, isLone(machine)),
                (one, other) -> one.number > other.number ? one : other);
            trial.givenSerials.backedUp(machine.site);
            trial.referee.note(machine + " is backed up");
            done.run();
          }
        });
  }

  /** From its last backup. */
  void restore(Site site) {
    restore(site, requireNonNull(backups.get(site)), site.voters());
  }

  boolean hasRestored() {
    return restores > 0;
  }

  /** Gives up if the survivor's log may end in transactions that the model never saw applied. */
  boolean salvage(Machine survivor) {
    Site site = survivor.site;
    long position = survivor.gateway().island().state().position();
    boolean lone = isLone(survivor);
    survivor.kill();
    Restoration.Salvaged salvaged =
        Restoration.salvage(site.name(), survivor.disk, CheapCurves.INSTANCE);
    if (salvaged.position() > position) {
      survivor.start();
      return false;
    }
    var taken = new Bars.Place(salvaged.epoch(), salvaged.position());
    restore(
        site, new Backup(copy(salvaged.checkpoint()), taken, Set.of(), 0, lone), List.of(survivor));
    return true;
  }

  private static boolean isLone(Machine machine) {
    return machine.gateway().island().state().view().voters().size() == 1;
  }

  static Path copy(Path checkpoint) {
    Path copy = new MemoryDisk().root().resolve("backup");
    Folders.copy(checkpoint, copy);
    return copy;
  }

  private void restore(Site site, Backup backup, List<Machine> onto) {
    trial.referee.note(site.name() + " is restored onto " + onto);
    trial.hosts(site).bars.restored(backup.taken);
    restores++;
    for (Restoration.Renewed renewed : renew(site, backup, onto)) {
      if (trial.layout.model.has(renewed.apex())) {
        ZoneModel zone = trial.layout.model.zone(renewed.apex());
        zone.restore(
            world.now(), requireNonNull(zone.withSerial(renewed.before())), renewed.after());
        zone.unloggedMs = backup.lone ? LONE_REST_MS + (long) (CLOCK_LOOK_MS * world.speed) : 0;
      }
    }

    trial.resumption.restored(site);
    trial.hosts(site).holders.restored(backup.tickets);
    trial.histories.continuity.moving.values().forEach(each -> each.restored(site, backup.taken));
    // Its own zones begin a new history, and as a hub or a subscriber it has gone back.
    trial.histories.continuity.historyMayBeGone((at, origin) -> !at.equals(origin));
    trial.requests.namesMayGo = true;
  }

  private List<Restoration.Renewed> renew(Site site, Backup backup, List<Machine> onto) {
    try {
      List<Restoration.Renewed> renewed =
          site.restoreClosed(backup.checkpoint, onto, 0, Map.of()).zones();
      trial.givenSerials.restored(site, backup.taken, renewed);
      return renewed;
    } catch (Refusal refusal) {
      trial.referee.require(
          refusal.getMessage().contains("half the range"),
          Invariant.PROGRESS,
          () -> site.name() + " cannot be restored: " + refusal.getMessage());
      trial.givenSerials.restoredWithoutCeilings(site);
      int leap = 100_000_000 + restores * 360_000;
      return site.restoreClosed(backup.checkpoint, onto, leap, Map.of()).zones();
    }
  }

  /**
   * Adopts each new epoch that an island says is on offer. The workload's jumps take serials round
   * the circle, so it also accepts a serial that has come round to be older. {@link Bars} sees that
   * there was cause.
   */
  private void adopt() {
    for (Site site : restores == 0 ? List.<Site>of() : world.sites()) {
      site.leader()
          .filter(Machine::serves)
          .ifPresent(
              leader -> {
                var island = leader.gateway().island();
                if (leader.alarms().active().stream()
                    .anyMatch(alarm -> alarm.kind().equals("older-serial"))) {
                  trial.referee.note(leader + " rewinds");
                  trial.hosts(site).bars.rewinds++;
                  order(leader, new Rewind(List.of(ZonePattern.ALL)));
                }
                for (FeedStatus.Origin origin : island.feeds().status().origins()) {
                  if (origin.offeredEpoch() != null) {
                    trial.referee.note(
                        leader + " adopts " + origin.origin() + " " + origin.offeredEpoch());
                    order(leader, new FeedCommand.Adopt(origin.origin()));
                  }
                }
              });
    }
  }
}
