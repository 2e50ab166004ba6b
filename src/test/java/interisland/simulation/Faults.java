package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.MalformedException;
import interisland.base.store.DiskRoom;
import interisland.base.store.Folders;
import interisland.base.store.MemoryDisk;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.peer.MemoryNetwork;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Strikes at random with the kinds of fault that a seed has drawn, and undoes each after a while.
 */
final class Faults {
  enum Kind {
    CRASH,
    CRASH_IN_A_WRITE,
    POWER_CUT,
    POWER_CUT_AT_A_PROMISE,
    PAUSE,
    STALLED_THREAD,
    ONE_WAY_CUT,
    ISOLATION,
    NOISY_NETWORK,
    CLOCK_JUMP,
    ISLAND_CLOCK_JUMP,
    OLD_DISK,
    EMPTY_DISK,
    DAMAGED_DISK,
    FULL_DISK,
    MEMBER_CHANGE,
    LINK_OUTAGE,
    ISLAND_CUT_OFF,
    REPLAYED_BUNDLES,
    RELAY_CRASH,
    RELAY_WIPE,
    RELAY_FULL,
    SUBSCRIPTION_CHANGE,
    RESTORE,
    PLAN_CHANGE,
    KEY_ROTATION,
    SLOW_DISK,
    LOSSY_PEER,
    PLANNED_STOP
  }

  /** These have a generator of their own, so a seed that draws none is not changed by them. */
  private static final List<Kind> GRAY =
      List.of(Kind.SLOW_DISK, Kind.LOSSY_PEER, Kind.PLANNED_STOP);

  static final long NEARLY_FULL_BYTES = 100 << 20;
  private static final long ROOMY_BYTES = 1L << 40;

  private static final List<Long> CLOCK_JUMPS =
      List.of(
          World.SECOND,
          World.MINUTE,
          World.HOUR,
          20 * World.HOUR,
          90 * World.DAY,
          4000 * World.DAY);

  /** Longer than an order to change members lives. */
  private static final long ORDER_MS = 40_000;

  final List<Kind> kinds = new ArrayList<>();
  long mostClockErrorMs;
  int struck;

  /** How many disks have been damaged. */
  int damaged;

  private final Trial trial;
  private final World world;
  private final Workload workload;
  private final RandomGenerator random;
  private final SequencedSet<Runnable> undos = new LinkedHashSet<>();
  private final Map<Machine, MemoryDisk> copies = new HashMap<>();
  private final Map<Site, Machine> forgetful = new HashMap<>();
  private final Map<Site, Long> changingUntil = new HashMap<>();
  private boolean cutAtNextPromise;

  Faults(Trial trial, long seed) {
    this.trial = trial;
    world = trial.world;
    workload = trial.layout.workload;
    random = world.random;
    double share = workload.pick(List.of(0.1, 0.25, 0.5, 1.0));
    Stream.of(Kind.values())
        .filter(kind -> !GRAY.contains(kind) && random.nextDouble() < share)
        .forEach(kinds::add);
    SplittableRandom forGray = new SplittableRandom(seed ^ 0x67726179L);
    if (forGray.nextInt(4) == 0) {
      GRAY.stream().filter(_ -> forGray.nextInt(3) > 0).forEach(kinds::add);
    }
    if (kinds.contains(Kind.RESTORE)) {
      // A restored island trusts the clocks to say when its replicas are current, and a backup
      // from before a rotation needs its key to be entered by hand.
      kinds.removeAll(
          random.nextBoolean()
              ? List.of(Kind.RESTORE)
              : List.of(Kind.CLOCK_JUMP, Kind.ISLAND_CLOCK_JUMP, Kind.KEY_ROTATION));
    }
  }

  void strike() {
    if (!kinds.isEmpty()) {
      Site site = workload.pick(world.sites());
      Machine any = workload.pick(site.machines());
      strike(workload.pick(kinds), random.nextInt(3) == 0 ? site.leader().orElse(any) : any);
    }
  }

  /** An island has just acknowledged an update or shown a ticket. */
  void promised(Site site) {
    if (cutAtNextPromise) {
      cutAtNextPromise = false;
      world.outside.execute(() -> strike(Kind.POWER_CUT, site.machines().getFirst()));
    }
  }

  /** Ends every fault. */
  void heal() {
    cutAtNextPromise = false;
    world.run(0);
    while (!undos.isEmpty()) {
      undos.removeFirst().run();
    }
  }

  /** Whether an order to change members may still take effect. */
  boolean isChangingMembers(Site site) {
    return world.millis() < changingUntil.getOrDefault(site, 0L);
  }

  private void strike(Kind kind, Machine machine) {
    Site site = machine.site;
    trial.referee.note(kind + " at " + machine);
    struck++;
    switch (kind) {
      case CRASH -> crash(machine);
      case CRASH_IN_A_WRITE -> {
        machine.killAtWrite(1 + random.nextInt(random.nextBoolean() ? 5 : 60));
        undo(
            machine + " is started",
            () -> {
              machine.killAtWrite(0);
              machine.start();
            });
      }
      case POWER_CUT -> site.machines().forEach(this::crash);
      case POWER_CUT_AT_A_PROMISE -> cutAtNextPromise = true;
      case PAUSE, STALLED_THREAD -> {
        if (kind == Kind.PAUSE) {
          machine.pause();
        } else {
          machine.stall(random);
        }
        undo(machine + " resumes", machine::resume);
      }
      case ONE_WAY_CUT ->
          disturb(
              site,
              () -> site.lan.cut(machine.member.address(), workload.pick(site.members()).address()),
              site.lan::heal);
      case ISOLATION -> disturb(site, () -> site.isolate(machine), site.lan::heal);
      case NOISY_NETWORK ->
          disturb(
              site,
              () ->
                  site.setNoise(
                      random.nextDouble(0.2), random.nextDouble(0.05), random.nextInt(2000)),
              () -> site.setNoise(0, 0, 0));
      case SLOW_DISK -> {
        MemoryDisk disk = machine.disk;
        int syncMs = random.nextInt(20, 500);
        disk.onSync(() -> world.scheduler.spend(syncMs));
        undo(machine + "'s syncs no longer take " + syncMs + " ms", () -> disk.onSync(() -> {}));
      }
      case LOSSY_PEER -> losePackets(machine, random.nextDouble(0.3));
      case PLANNED_STOP -> stop(machine);
      case CLOCK_JUMP -> jumpClocks(List.of(machine));
      case ISLAND_CLOCK_JUMP -> jumpClocks(List.copyOf(site.machines()));
      case OLD_DISK, EMPTY_DISK, DAMAGED_DISK -> forget(kind, machine);
      case FULL_DISK -> {
        MemoryDisk disk = machine.disk;
        disk.setFreeBytes(random.nextBoolean() ? 0 : NEARLY_FULL_BYTES);
        site.lackedRoom = true;
        boolean copied = hasSecondCopies(disk);
        undo(
            machine + " has room",
            () -> {
              disk.setFreeBytes(ROOMY_BYTES);
              trial.referee.require(
                  !copied || hasSecondCopies(disk) || !hasCheckpoint(disk),
                  Invariant.NOTHING_IS_THROWN_AWAY,
                  () -> machine + " has a checkpoint without its second copies");
            });
      }
      case MEMBER_CHANGE -> changeMembers(machine);
      case LINK_OUTAGE -> {
        Space.Direction direction = workload.pick(world.space.directions());
        direction.down = true;
        undo(direction.from + " reaches " + direction.to, () -> direction.down = false);
      }
      case ISLAND_CUT_OFF -> {
        world.space.cutOff(site.name(), true);
        undo(site.name() + " has its links", 8000, () -> world.space.cutOff(site.name(), false));
      }
      case REPLAYED_BUNDLES -> {
        Space.Direction direction = workload.pick(world.space.directions());
        direction.replayed = 0.5;
        undo("replays end", () -> direction.replayed = 0);
      }
      case RELAY_CRASH, RELAY_WIPE, RELAY_FULL -> strikeRelay(kind);
      case SUBSCRIPTION_CHANGE -> trial.operator.changeSubscription(machine);
      case PLAN_CHANGE -> trial.operator.changePlan();
      case KEY_ROTATION -> trial.operator.rotateKey(machine);
      case RESTORE -> {
        if (trial.operator.backUpOrRestore(machine)) {
          site.machines().forEach(copies::remove);
          forgetful.remove(site);
          changingUntil.remove(site);
        }
      }
    }
  }

  private void crash(Machine machine) {
    machine.kill();
    undo(machine + " is started", machine::start);
  }

  /** The process ends at any moment of its hand-over, as when a service manager loses patience. */
  private void stop(Machine machine) {
    if (machine.isUp()) {
      Life life = machine.life();
      machine.gateway().cluster().standAside(true);
      undo(
          machine + " stops",
          600,
          () -> {
            if (life.isAlive()) {
              crash(machine);
            }
          });
    }
  }

  /** The heaviest losses also stall the stream from the leader. */
  private void losePackets(Machine machine, double share) {
    MemoryNetwork lan = machine.site.lan;
    String leader = machine.site.leader().orElse(machine).address;
    disturb(
        machine.site,
        () -> {
          lan.setLossAt(machine.address, share);
          if (share > 0.2) {
            lan.stall(leader, machine.address);
          }
        },
        () -> {
          lan.setLossAt(machine.address, 0);
          lan.endStall(leader, machine.address);
        });
  }

  private void disturb(Site site, Runnable fault, Runnable cure) {
    fault.run();
    trial.hosts(site).availability.networkFault(1);
    undo(
        site.name() + "'s network heals",
        () -> {
          cure.run();
          trial.hosts(site).availability.networkFault(-1);
        });
  }

  private void jumpClocks(List<Machine> machines) {
    long size = workload.pick(CLOCK_JUMPS);
    long error = random.nextLong(-size, size);
    mostClockErrorMs = Math.max(mostClockErrorMs, Math.abs(error));
    if (!world.relays().isEmpty() && random.nextInt(4) == 0) {
      Orbiter relay = workload.pick(world.relays());
      setClock(relay, error);
      undo(relay + "'s clock was off by " + error, () -> setClock(relay, 0));
    } else {
      setClocks(machines, error);
      undo("the clocks of " + machines + " were off by " + error, () -> setClocks(machines, 0));
    }
  }

  private void setClock(Orbiter relay, long errorMs) {
    world.space.shortenCappedDay(relay.name, Math.abs(errorMs - relay.clockErrorMs));
    relay.clockErrorMs = errorMs;
  }

  private void setClocks(List<Machine> machines, long errorMs) {
    for (Machine machine : machines) {
      world.space.shortenCappedDay(machine.site.name(), Math.abs(errorMs - machine.clockErrorMs));
      machine.clockErrorMs = errorMs;
    }
  }

  /**
   * An island of three or more survives one lost disk at a time, and an island of one the loss of
   * one copy of its log or its ticket journal.
   */
  private void forget(Kind kind, Machine machine) {
    if (kind == Kind.OLD_DISK && !copies.containsKey(machine)) {
      copies.put(machine, machine.disk.copy());
    } else if (isSettled(machine.site) && machine.site.voters().size() >= 3) {
      crash(machine);
      switch (kind) {
        case OLD_DISK -> machine.disk = requireNonNull(copies.remove(machine));
        case EMPTY_DISK -> machine.disk = new MemoryDisk();
        default -> {
          machine.disk.damage(random);
          damaged++;
        }
      }
      forgetful.put(machine.site, machine);
      trial.referee.note(machine + " loses its disk");
    } else if (kind == Kind.DAMAGED_DISK
        && isSettled(machine.site)
        && machine.serves()
        && machine.site.voters().equals(List.of(machine))) {
      String part = workload.pick(List.of("log", "tickets"));
      if (!Folders.list(machine.disk.root().resolve(part + "-twin")).isEmpty()) {
        crash(machine);
        machine.disk.damage(random, random.nextInt(3) == 0 ? part + "-twin" : part);
        forgetful.put(machine.site, machine);
        trial.referee.note(machine + " loses a copy of its " + part);
      }
    }
  }

  private boolean isSettled(Site site) {
    Machine last = forgetful.get(site);
    return !isChangingMembers(site) && (last == null || last.serves());
  }

  private void changeMembers(Machine through) {
    Site site = through.site;
    if (!through.serves() || !isSettled(site) || site.machines().size() >= 6) {
      return;
    }
    forgetful.remove(site);
    List<Machine> voters = site.voters();
    String leaving = workload.pick(voters).member.name();
    var cluster = through.gateway().cluster();
    CompletableFuture<?> change;
    if (voters.size() > 1 && random.nextInt(3) == 0) {
      trial.referee.note("remove " + leaving);
      change = cluster.remove(leaving);
    } else {
      Machine joining =
          site.machines().stream()
              .filter(machine -> !voters.contains(machine))
              .findFirst()
              .filter(_ -> random.nextBoolean())
              .orElseGet(site::addMachine);
      joining.start();
      boolean adds = random.nextBoolean();
      trial.referee.note("add " + joining + (adds ? "" : " in place of " + leaving));
      change = adds ? cluster.add(joining.member) : cluster.replace(leaving, joining.member);
    }
    changingUntil.put(site, world.millis() + ORDER_MS);
    trial.referee.expect(through, change, _ -> changingUntil.remove(site));
  }

  private void strikeRelay(Kind kind) {
    if (!world.relays().isEmpty()) {
      Orbiter relay = workload.pick(world.relays());
      switch (kind) {
        case RELAY_CRASH -> relay.kill();
        case RELAY_WIPE -> relay.wipe(world.federation());
        default ->
            relay.room =
                List.of(DiskRoom.SHORT, DiskRoom.TIGHT, DiskRoom.NONE)
                    .get((int) (world.millis() % 3));
      }
      undo(
          relay + " is well",
          () -> {
            relay.room = DiskRoom.AMPLE;
            relay.start();
          });
    }
  }

  private void undo(String what, Runnable cure) {
    undo(what, random.nextBoolean() ? 600 : 3500, cure);
  }

  /** A fault outlasts the interval at which {@link Availability} looks. */
  private void undo(String what, int mostMs, Runnable cure) {
    Runnable noted =
        () -> {
          trial.referee.note(what);
          cure.run();
        };
    undos.add(noted);
    world.outside.schedule(
        random.nextLong(Availability.DEADLINE_MS + 1, mostMs),
        () -> {
          if (undos.remove(noted)) {
            noted.run();
          }
        });
  }

  /** Whether the newest checkpoint has every second copy that it needs. */
  private static boolean hasSecondCopies(MemoryDisk disk) {
    DataFolder data = new DataFolder(disk);
    return hasCheckpoint(disk) && data.twins().cover(data.newestCheckpoint());
  }

  private static boolean hasCheckpoint(MemoryDisk disk) {
    try {
      var _ = new DataFolder(disk).newestCheckpoint();
      return true;
    } catch (MalformedException | UncheckedIOException _) {
      return false;
    }
  }
}
